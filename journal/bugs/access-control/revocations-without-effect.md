# Three revocations had no effect

Found by a model-run tester of access control.

| Revocation | Cause | Fix |
|---|---|---|
| From the owner, to freeze a table | An owner had every privilege implicitly | An access list records the privileges that were revoked from its owner. They follow a change of owner and apply as default privileges, as in PostgreSQL |
| `TEMPORARY`, once the session had a temporary schema | Only the schema's creation was checked | Each creation is checked |
| `SELECT` on a view without tables, read in an `EXECUTE` argument | Such arguments are evaluated unchecked, and the refusal counted only tables | The binder refuses any table or view there, and in the argument of `AS OF`, which leaked the value in an error message |

A tester of the fix found that such a revocation in one schema's default privileges, where it has no effect, left a list that blocked `DROP ROLE`. That list is now removed.

Rejected: 0A000 for a revocation from the owner. Schema dumps begin their grants with one.

Cost: one optional field in stored access lists. Revocations that earlier versions ignored stay without effect.

Tests: `PrivilegeDifferentialTest`, `PrivilegeCoverageTest.argumentsCannotReadViews`.
