# The simulation found a planted handover bug half as often

**Found by** a model-run developer who compared how often the store's simulation finds its planted bugs.

**Symptom.** Of the seeds 0 to 2,399, 60 found `NO_FINAL_COPY` at b6e398dd, and only 30 later.

**Cause.** The count was already 35 at 820e9b2a, where a node began to verify its disk before it is `up`. The number of moves and of aimed faults was unchanged, and the mechanism is not confirmed. Letting the swap wait for three nodes that are `up`, as it once did, gave 35.

**Fix.** The bug loses only keys that were created shortly before the swap, and the workload created few and soon overwrote them. Clients now also create keys at the start of a move that they never write again. 79 of those seeds find the bug.

**Test.** `StoreSimulationTest.findsPlantedBug`.
