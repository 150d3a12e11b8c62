# A compaction that did not fit kept storage full

**Found by** a model-run tester with a recorded load, as a suspicion.

**Symptom.** With 10 MB free above the reserve, a DELETE made a larger compaction due. Storage then stayed below its reserve, so it refused the blobs of all databases.

**Cause.** A storage node deletes a partial upload after a minute. The compaction was retried every second, and took the space again at once.

**Fix.** After each refusal by full storage, a table's compaction waits four times as long: from 1 s up to 17 minutes. A successful one resets the pause. Flushes are retried as before.

A rewrite that gets 53100 while it writes its files deletes the complete ones. Their keys have been in no announcement or commit. The files of a submitted commit are left to the collector, whatever its outcome.
A storage node deletes a client's partial upload half a second after its last write, once it has refused a chunk of it. With 10 MB free, storage stayed below its reserve for the remaining 42 s of a run before, and for about 1 s at each attempt afterwards.

**Rejected.** Deleting every partial upload at its first refusal. A full node that fetches a missing blob would then download its beginning without end.

**Limit.** Bulk writes can still get 53100 during those seconds. A replica that refused no chunk keeps its partial upload for a minute, and a blob that only it sealed until the next scrubbing pass. That matters only while another node is down or full.

**Cost.** After space is freed, a table's compaction can wait for up to 17 minutes.

**Tests.** `MaintenanceServiceTest.delaysCompactionLongerAfterEachRefusalOfFullStorage`, `FileBlobStoreTest`, `ReplicaQueriesTest`, and `CompactionSpaceTest.acceptsABulkWriteAfterACompactionThatDidNotFit`.
The last one used to write at the instant of the first refusal. It now waits until exactly the committed bytes remain.
