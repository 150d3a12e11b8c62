# Another role's view blocked DROP ... CASCADE

Found by a model-run tester of access control. An analyst's view gave the table's owner 42501 for `DROP TABLE`, `DROP COLUMN` and `DROP SCHEMA` with `CASCADE`.

Cause: ownership was required of every dropped relation.

Fix: the binder lists the relations that only `CASCADE` drops, and the checker exempts those. Exempting whatever the statement does not name was rejected,
because a statement that forgot to record its targets would then be unchecked. No cost.

Test: `PrivilegeDifferentialTest`.
