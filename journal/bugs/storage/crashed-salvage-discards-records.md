# Damaged metadata, a crash and a replaced disk lost commits whose content was intact

**Found by** the model-run developer who added the [mirror](damaged-log-and-replaced-disk.md); a model-run tester of storage reproduced it.

**Symptom.** A node's manifest was damaged, its machine had crashed, and a second disk was replaced. After `--accept-data-loss`, the 10 commits that the third node had missed were gone.

**Cause.** A mirror of another boot may lack its last batches, so salvage discarded all records.

**Fix.** Salvage copies such a mirror too, and marks its replicas as `partly_salvaged`. To the protocol they are empty ones. A rebuild with `--accept-data-loss` first gives their higher records to the intact node. The mirror is now synced every second, so it lacks about the last second before the crash.

**Still open.** The option is still needed, and loses the writes of that second that the third node missed. Nothing shows whether there were any, and syncing the mirror with each batch [nearly doubled the latency of writes](damaged-log-and-replaced-disk.md).

**Cost.** Two more syncs a second.

**Tests.** `DiscardedWritesTest.rebuildsWithTheRecordsOfAMirrorThatWasNotClosed`. `StorageMajorityTest.servesWithOneUnreadableManifestAndOneEmptyDiskAfterAPowerLoss` is still expected to fail.
