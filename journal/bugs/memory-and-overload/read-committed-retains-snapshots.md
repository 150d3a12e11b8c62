# A READ COMMITTED block retained all ingested rows

**Found by** a model-run tester of resource exhaustion.

**Symptoms.** A block that had written one row exhausted a heap of 1 GiB after others had ingested 600 to 950 MB.

**Cause.** Its earlier pins, logged statements, savepoints and first-read states each referenced a whole database state, with its unflushed rows.

**Fix.** Earlier pins and first reads keep only versions. After each 32 MiB of rows that were flushed, savepoints are rebased, and the log drops the
snapshots of all but its last four bulk writes. A query without its snapshot compares its tables' versions.

**Cost.** The other writes of such a block run again whole after a conflict. A streamed COPY cannot, so that is 40001.

**Test.** `OlderSnapshotTest`.
