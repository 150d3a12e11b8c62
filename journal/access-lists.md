# Where owners and grants live

## Problem

In 9e5e6f6 all access lists were in one JSON object of the catalog, which a session updated after its commit from a list of the
objects that it had created. `ROLLBACK TO` did not rewind that list, and schemas were keyed by name. A role that created and dropped
`fin` under a rolled-back savepoint therefore became the owner of another role's `fin`. A crash between the two writes left objects
without an owner, and `GRANT` could not be part of a table swap.

## Decisions

These were made by reasoning. No alternative was built or timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where in the log | A map beside the definitions, from schema name or relation id to a list | A field of the definition: each `GRANT` would raise the definition version, seal the tail, and abort writers and compactions |
| Form of a change | Compare-and-swap of the whole list. Autocommit statements run again after a conflict | Deltas: they never conflict, but would apply after the grantor has lost the object |
| A schema that is replaced under an open transaction | `RequireOwner`, a change that only checks the owner | Schema ids: every stored relation names its schema. Comparing the whole list: any `GRANT` on the schema would abort a long `CREATE TABLE AS` |
| `DROP ROLE` against an uncommitted grant | Lists hold role ids that are never reused, so a late grant matches no role. A role from the old JSON has its name as id, so old lists need no conversion | Names: a new role would inherit. A two-phase drop across all logs: it needs every database's owner |
| Privileges of an open transaction | The newest committed lists, with its own changes | Those of its snapshot: `REVOKE` would never apply. Requiring both: `GRANT` would no longer apply at once |
| Dropped columns in past versions | A grant of `SELECT` records the column ids that are already dropped, and reading one is 42501 | Owners only: roles that could read the column would lose time travel. Omitting the column: `SELECT *` and `CLONE` would silently differ |
| Migration | Commit the lists that the log lacks, then delete them from the JSON, in the background. Lookups try the log first | Blocking the first connection: reads would need an owner. A flag in the log: a list outlives every repetition anyway |

## Consequences

- New privileges on an old snapshot can leak: a role could read a column that was dropped, or a view's former definition, under a
  grant that was made afterwards. The column check therefore covers every scan, not only `AS OF`, and the view gets 40001.
- The first column check followed only symbols that a plan node references, and a query of the test passed it. It now counts all input
  columns of a node as used, unless the node is of a kind that is known not to use them by position.
- `GRANT ... ON t TO r; GRANT r TO u` in one query string worked before, and would have become error 25001. A role statement now
  commits an implicit transaction that holds only grants.
- The JSON did not record whether a grant preceded `DROP COLUMN`, and the first migration assumed that it did, which leaked the column
  through `AS OF`. A list from the JSON now hides every column that is dropped when it is read or migrated.
