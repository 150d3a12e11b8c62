# A compaction that did not fit kept storage full

**Found by** a model-run tester with a recorded load, as a suspicion.

**Symptom.** With 10 MB free above the reserve, a DELETE made a larger compaction due. Storage then stayed below its reserve, so it refused the blobs of all databases.

**Cause.** A storage node deletes a partial upload after a minute. The compaction was retried every second, and took the space again at once.

**Fix.** After each refusal by full storage, a table's compaction waits four times as long: from 1 s up to 17 minutes. A successful one resets the pause. Flushes are retried as before.

**Rejected.** Deleting a partial upload at its first refusal. A full node that fetches a missing blob would then download its beginning without end.

**Limit.** Each attempt still fills storage until its uploads are deleted, and each table has its own attempts. In one of two runs with the fix, an attempt kept it full for over 2 minutes instead of one. The cause is not known. One suspect is a blob that only one node sealed, which stays until the next scrubbing pass.

**Cost.** After space is freed, a table's compaction can wait for up to 17 minutes.

**Test.** `MaintenanceServiceTest.delaysCompactionLongerAfterEachRefusalOfFullStorage`. `CompactionSpaceTest.acceptsABulkWriteAfterACompactionThatDidNotFit` shows the limit, and is expected to fail. Its in-memory store has a capacity and no partial uploads, so it shows only the space that the attempt's complete files keep.
