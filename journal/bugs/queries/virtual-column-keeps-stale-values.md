# A virtual column keeps stale values after DDL that is not checked

**Found by** a model-run tester of generated columns. **Open.**

**Symptom.** A `VIRTUAL` column differs from its expression:

- Its table is not [among the checked ones](virtual-column-blocks-other-roles.md), and `ADD VALUE` changes its result, or DDL redirects a name in a string body.
- `DROP FUNCTION ... CASCADE` removes a function that a string body calls, and another overload takes its place. This also affects the user's own tables.
- A new table shadows the name in a string body's `regclass` literal.
- An overload commits while the transaction that adds the column is open, or [the reverse](virtual-column-misses-redirected-name.md).

**Cause.** The values are stored, and a string body has no dependencies.

**Fixed cases.** `RENAME VALUE` and `ADD VALUE` could move a label that a body compares. `ADD VALUE` alone keeps the order, so only the rename rewrites the table, which fails for a row that casts the old label.
Another table could take the name in a `regclass` literal after a rename or drop. Those are now 2BP01; the columns are bound only if a string body contains both `regclass` and the name.
`StoredDefinitionTest.ddlCannotRemoveALabelOrTableOfAVirtualColumn` covers both.

**Failed attempt.** Checking all tables closed the first case, but let any role block a superuser's DDL, and was withdrawn.
No fix of the other cases was tried. Computing the column at each read would fix all cases.

**Repair.** `ALTER TABLE ... ALTER ... SET EXPRESSION` with the same expression.

**Test.** `QueryKnownIssuesTest.virtualColumnFollowsDdlOnTheNamesOfItsBody` and `newOverloadConflictsWithANewVirtualColumn` are expected to fail.
