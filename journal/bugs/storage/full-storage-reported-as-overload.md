# On full storage, ingest was told that its group was overloaded

**Found by** a model-run tester with a recorded load.

**Symptom.** Flushes failed until the unflushed rows reached their limit. Every small write then got 53000 with a retry hint of 100 ms, also without any load.

**Cause.** Another node flushes, so the owner did not know why the rows waited.

**Fix.** After it refuses a write for unflushed rows or an overdue checkpoint, the owner puts its write probe. While storage refuses that, such writes get 53100.

**Cost.** One put of 256 KiB a second on an owner that refuses writes for those reasons. The refusals of the first second are still 53000.

**Test.** `CommitOrderTest.reportsFullStorageAsTheCauseOfAFullTail`.
