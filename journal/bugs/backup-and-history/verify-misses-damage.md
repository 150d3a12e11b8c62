# `verify` missed damaged checkpoints, counters and roles

**Found by** a model-run tester of operations.

**Symptom.** It reported no problems while AS OF, INSERT or every login failed with XX001.

**Cause.** It read only the newest checkpoint and the floor's, and no JSON object but the topology and the roots. JSON objects had no checksum.

**Fix.** It reads all retained checkpoints, the catalog, counters, outcomes and takeovers, and fails on storage without a topology or roles. JSON objects
get a CRC-32C when they are next written. Deleted objects are [a separate bug](../transactions/deleted-counter-restarts.md). A model-run tester of the fix found that it took S3 directory markers for damaged counters; they are now skipped.

**Cost.** More reads in `verify`, and about 20 bytes for each JSON object.

**Tests.** `StorageVerifierTest`, `JsonObjectsTest.refusesAChangedValue`, and two cases of `BackupTest`.
