# A backup pairs old rows with a sequence that was lowered later

**Found by** a model-run tester of the operator's tools.

**Symptom.** A job truncated a table and reset its serial during a backup. The restored table had the old rows, and new rows repeated their ids.

**Cause.** The counters were copied long after the snapshot, as if they could only rise.

**Fix.** `CounterSnapshot` reads them directly after the head. If a `setval` may lie in between, the head and the counters are read again. After three passes, each sequence keeps the state that is further ahead, of those before and after the head. That missed a sequence which was raised and lowered within the last pass. `ResetCheck` now accepts such a pass only if the numbers of the resets prove that each counter had at most one. Otherwise it asks `setval` to wait, through `PolicyPause`, and repeats the pass.

**Cost.** `setval` reads one more object. Nodes of earlier releases do not wait, so their continuous calls fail the backup with 40001 after a minute. A database that has had a `setval` has its counters read twice. A consistent cut holds the states of all changed databases in the command's heap at once.

**Test.** `BackupTest.holdsNoRowAboveASequenceThatIsLoweredAfterASnapshot` and `holdsNoRowAboveASequenceThatIsRaisedAndLoweredInEachPass`.
