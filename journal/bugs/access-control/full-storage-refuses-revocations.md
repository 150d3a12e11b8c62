# On full storage, a database that once had many snapshots was never collected

**Found by** a model-run tester with a recorded load.

**Symptom.** 130 transactions were open during the last collection before storage filled, and then ended. DROP TABLE freed nothing.

**Cause.** The entry of a revocation repeats the kept versions of both uploads and shares, and the collector shortened only one list at a time.
So each entry exceeded the 256 bytes that full storage accepts.

**Fix.** After such a refusal, the collector sends one revocation that removes the released versions from both lists, and adds none.

**Rejected.** A larger limit would let small writes use up the reserve. Always bounding the lists would keep all garbage since the start of a long scan.

**Limit.** The kept versions that are still pinned must fit in the entry. Otherwise the collector waits until enough of those snapshots have ended.

**Test.** `AbandonedUploadTest.deletesUploadsOnFullStorageDespiteManySnapshots`.
