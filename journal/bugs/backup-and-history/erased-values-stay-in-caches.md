# Erased values stayed on the disks of compute nodes

**Found by** a model's review of the manual, and confirmed by a model-run tester.

**Symptoms.** After `VACUUM FULL` and the retention, the store no longer had a deleted row, but each node that had read its file kept a copy.

**Cause.** The object cache evicted only for space.

**Fix.** Every 5 minutes, each node lists the store around its cached keys, and evicts the files of deleted objects. Decoded columns already expired within 24 hours.

**Cost.** One listing for each database with cached files, and at most one more for each 1,000 objects.

**Test.** `DamagedCacheTest.evictsTheObjectsThatStorageNoLongerHas`.
