# On full storage, no node took over from a failed owner

**Found by** a model-run tester of recorded histories.

**Symptoms.** Storage stalled briefly as it fell below its reserve. An owner that was paused later still had its leases after 57 s.

**Cause.** Owners kept reporting their last slow write probe, since full storage refused new ones. Each watcher's own probe then failed, which ended its check of all nodes.

**Fix.** A probe that full storage refuses clears the slow result. A watcher whose probe fails counts as not faster, and continues.

**Cost.** While storage is full, an owner that is only slow keeps its leases, as it did before.

**Test.** `WriteProbeTest.fullStorageMakesNoNodeSlowOrFast`.
