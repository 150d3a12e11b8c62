# A backup pairs old rows with a sequence that was lowered later

**Found by** a model-run tester of the operator's tools.

**Symptom.** A job truncated a table and reset its serial during a backup. The restored table had the old rows, and new rows repeated their ids.

**Cause.** The counters were copied long after the snapshot, as if they could only rise.

**Fix.** `CounterSnapshot` reads them directly after the head. If a `setval` may lie in between, the head and the counters are read again. After three passes, each sequence keeps the state that is further ahead, of those before and after the head. A sequence that is raised and lowered again within that last pass is not noticed.

**Cost.** A database that has had a `setval` has its counters read twice. A consistent cut holds the states of all changed databases in the command's heap at once.

**Test.** `BackupTest.holdsNoRowAboveASequenceThatIsLoweredAfterASnapshot`.
