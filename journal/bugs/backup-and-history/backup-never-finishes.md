# A backup of many tables never finishes beside a light load

**Found by** a model-run tester of the operator's tools.

**Symptom.** With 200 tables, a slow location and a short retention, all 20 attempts failed with 72000. Each left a checkpoint in the location.

**Cause.** Nothing was pinned, and each attempt uploaded its whole checkpoint before it fetched a file.

**Fix.** The files come first, the newest first. From the second attempt on, `BackupPins` keeps the snapshot's files.

**Cost.** A backup may write one object to the cluster, and then delays collection as an open snapshot does. Each round of the collector reads one more object.

**Test.** `BackupTest.finishesIfEachFileIsCollectedBeforeItsFirstRead`.
