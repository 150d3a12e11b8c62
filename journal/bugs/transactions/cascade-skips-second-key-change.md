# ON UPDATE CASCADE skipped the second change of a composite key

**Symptom.** Both key columns of `routes` refer to `depots`. After a renumbering of `depots`, a child of `routes` had another parent, or the statement was 23503.

**Cause.** The [earlier fix](cascade-applies-twice.md) hid a moved row from every later action on its foreign key. But the parent's key changes twice, once for each column. It also identified rows by keys that the second change outdated.

**Fix.** `MovedRows` records moved values by row and column, and follows each row through later updates. A cascade skips a row only if it would replace a moved value.

**Not chosen.** Matching children by their keys at the start of the statement would also accept statements that PostgreSQL refuses, but needs a row identity that survives updates.

**Comparison with PostgreSQL.** `ForeignKeyGraphTest` runs 8 statements on each random graph. The first 2,400 had 58 differences, of three kinds:

| Kind | Outcome |
|---|---|
| A `MERGE` that deletes and updates parents was 23503, because the update through one foreign key ran before the delete through another with a shared column | Fixed: a write's delete actions run first |
| PostgreSQL refuses a statement whose result is valid, because it goes row by row | Accepted. If all actions cascade, the test checks that each child keeps its parent |
| Different actions reach one column or one composite key, so PostgreSQL's result depends on the order of the rows | Documented, and no longer generated |

**Remaining.** After that, 1 of 3,200 statements differed (seed 295): a child has two foreign keys to one composite key, with a shared column that stands for different columns of the parent.
The cascade through one separates it from the parent of the other, so the statement is 23503. PostgreSQL's order of the rows happened to avoid that. No result had a wrong row.

**Test.** `UpdateCascadeTest`, `ForeignKeyGraphTest`.
