# Restarted storage nodes with slow disks fenced each other for minutes

**Found by** a model-run developer, in the simulation, while checking that a shorter [watchdog timeout](hung-disk-delays-resumption.md) still lets slow disks rejoin.

**Symptom.** After a restart of all nodes, no rejoin finished for up to minutes.

**Cause.** A rejoin syncs three fences in sequence, and fails if another node's fence intervenes. The jitter between attempts was at most 100 ms, so slower attempts nearly always overlapped.

**Fix.** The jitter doubles with each consecutive conflict, six times at most. Other failures are retried as before. Simulated seconds until all nodes are `up`, in eight runs each:

| Sync, ms | Before | After |
|---|---|---|
| 20 | 0.6 to 1.4 | 0.4 to 1.0 |
| 100 | 2 to 18 | 1 to 4 |
| 200 | 4 to 55 | 4 to 14 |
| 400 | 8 to over 180 | 8 to 19 |
| 900 | 42 to over 180 | 17 to 31 |

**Cost.** A node that has lost many conflicts can pause for up to 6.4 s more.

**Test.** `RecoveryScenarioTest.endsFenceConflictsOfNodesWithSlowDisks`.
