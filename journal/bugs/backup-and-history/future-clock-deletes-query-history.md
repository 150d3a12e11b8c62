# One node with a future clock deletes the whole query history

**Found by** a model-run tester of the core.

**Symptom.** 30 s after a node had started with its clock 40 days ahead, all nodes' segments were gone.

**Cause.** Deletion, the keys of segments and the times of entries used the local wall clock.

**Fix.** They use the `ClusterClock`: deletion its earliest possible time, and keys its latest.

**Cost.** While clocks disagree, segments stay longer.

**Test.** `QueryHistoryClockTest`.
