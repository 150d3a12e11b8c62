# A redirected move left an empty replica

**Found by** the store's simulation with automatic replacement, in 2 of about 4,200 seeds (21574 and 22112). 5,500 other seeds on e86d9ad0 did not show it, but the code named below is the same there.

**Symptom.** After one bad disk, two replicas of a shard count as empty, and the shard stays `recovering`.

**Cause.**

1. The target W of a move is silent in step 2 before it has taken over, and is replaced automatically.
2. `redirectMove` hands the replica back to X, which is to copy one of the complete pair.
3. W returns before that copy. It is no longer timed out, so X copies W, which has no votes, and counts as an empty disk.
4. Another disk fails before X has rejoined. X and W report `recovering` meanwhile.

X also counted as empty if the other disk failed before or during its copy from the pair, although it still had all records.

**Fix.** A node that receives its replica back keeps its state. It copies W only if W's disk version is at least its own, and otherwise continues like a replica that has restarted. Before a copy from the pair, it discards its differing records only if a purge or `--trust-disk` may have voided them, because a discard marks the disk as damaged.

**Rejected.** Copying the complete pair whenever W is damaged: a pair with one restarted and one empty disk needs X to rejoin.

**Cost.** If W had voted and then lost its disk, X counts as an old disk instead of an empty one. Either is the shard's one bad disk.

**Tests.** `RedirectedMoveScenarioTest`, and `StoreSimulationTest.passesTheSeedOfARedirectedMoveAndOneBadDisk`.
