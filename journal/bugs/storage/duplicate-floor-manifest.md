# A missing manifest at the floor let the collector delete chunks of retained checkpoints

**Found by** a model-run developer, by reading how [absent objects](emptied-data-bucket.md) are handled.

**Symptom.** The manifest that the root had named at the floor was missing, and a repeated checkpoint had left another of the same version with other chunks. A restarted collector deleted chunks that later checkpoints within the history retention used.

**Cause.** `LiveDatabaseCollector.backdateMarks` took each chunk from below the floor as dead unless a manifest at the floor listed it. The root does not record which of them it named.

**Fix.** The chunks of the first checkpoint above the floor are kept too. A later checkpoint has no other chunk from below the floor.

**Limit.** The case remains if the first manifest above the floor is also one that the root never named, with other chunks. That takes a lost object and two abandoned checkpoints, and harms no current checkpoint or data file.
`GarbageCollectionTest.keepsChunksOfRetainedCheckpointsIfTheRootNeverNamedTheManifestAboveAMissingOne` shows it, and is expected to fail.

**Rejected attempt.** That test passes if the collector reads every manifest up to the first sample of the retention, which the root has named. But those are all checkpoints of a 16th of the retention, up to 45 hours, read one by one within a round.
The collector cannot confine that to this case, because a duplicate looks like the manifest that the root named.

**Cost.** One more listing and read each time the floor rises, during the first history retention after a collector's start.

**Test.** `GarbageCollectionTest.keepsChunksOfRetainedCheckpointsIfOnlyADuplicateOfTheFloorManifestExists`.
