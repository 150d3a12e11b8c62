# A concurrent grant made one statement use two tables

**Found by** a model-run tester of clients. [The filter of `search_path`](search-path-ignores-usage.md) had caused it, so no release has it.

**Symptoms.** Two schemas of the path had a table of the same name. When a role was granted `USAGE` on the first during a driver batch, the second table lost rows and got duplicate
keys, in 15 of 20 attempts. After a revocation, a catch-up moved a block's `DELETE` to the second table. `DROP TABLE IF EXISTS` ignored a new grant on the last schema.

**Cause.** The engine binds a statement several times, and assumes that the same definitions give the same plan. The filter made each binding depend on the current grants. A batch
then applied the row positions of one table to the other.

**Fix.** `SearchPathFilter` decides once for each schema and execution, and the statements of a batch share it. A later binding keeps the table, and fails if the privilege
is gone. DDL always confirms that a schema is skipped. No other fix was tried.

A concurrent `CREATE TABLE` earlier in the path moved an acknowledged write in the same way. That does not depend on the filter, and is now 40001.

**Cost.** Two storage requests for DDL whose path has an unusable schema.

**Test.** `ConcurrentGrantTest`.
