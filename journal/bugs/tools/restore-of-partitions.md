# Three kinds of pg_restore failed for partitions

**Found by** a model-run tester of clients, and a model-run review of the documents.

**Symptom.** A dump with `--inserts` restored no row if the table had an identity, or with `--jobs` if it had a key. `--clean` reported a missing constraint for each partition.

**Cause.** `attidentity` was empty for a partition. Only `TRUNCATE` with `COPY` caught up with a new key. A partition shows the keys of its table, but `DROP CONSTRAINT` did not know them.

**Fix.** A partition reports the identities of its table, inserts that read no table catch up too, and the drop of an inherited key is a notice.

**Cost.** None.

**Test.** `PartitionConflictTest`, `DumpTest.cleanRestoreReplacesPartitionedTableWithKeys` and `QueryKnownIssuesTest.partitionGetsInsertsWhileAParallelRestoreAddsTheKeyOfItsTable`.
