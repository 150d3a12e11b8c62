# A node with a hung disk blocked the rejoin of another

**Found by** a model-run tester of storage.

**Symptom.** `fsync` blocked on one node, which stayed `up`. A second node restarted, and nothing was served.

**Cause.** Status requests need no disk, so the node was never silent, and each rejoin waited for its fence.

**Fix.** `DiskWatchdog` refuses status requests while a write has taken over 1 s or a query over 10 s. A request that waits for that node ends at its next probe. After 4 s more, the node reports `recovering`. For 5 s after a slow write that did end, the limit is 5 s, so that three slow disks can still rejoin.

**Failed attempt.** With a limit of 2 s and no early end of the waiting fence, a fifth of the simulation's seeds missed the bound of 5 s for an outage.

**Tests.** `StoreSimulationTest` now hangs disks during its progress checks.
