# TRUNCATE, a rename and LOCK TABLE did not guard the rows of a partition

**Found by** two model-run testers, of concurrency and of schema objects.

**Symptom.** A block archived a partition and truncated it. A row that another session committed in between was in neither table. Two sessions could lock a table and its partition at once.

**Cause.** The guards compared the partition's own change count, which no write raises, because its rows are stored in the partitioned table.

**Fix.** `ReadGuards` treats each guard of a partition as one of the rows within its bound. The owner makes the writer rebase after any write of the table, and `PartitionBounds` compares the changed keys.
Guarding the whole table was rejected: ingest into the newest partition would abort every job on an old one. A lock of a table includes its partitions.

**Cost.** A rebase reads the key column of the concurrent rows. A write of any partition is a conflict under `READ COMMITTED` between the first read and an unlocked `TRUNCATE` or rename, and with a range of enum labels.

**Test.** `PartitionConflictTest` compares seeded interleavings on a partition and on an ordinary table.
