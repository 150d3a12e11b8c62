# A redirected move leaves an empty replica: open

**Found by** the store's simulation with automatic replacement, in 2 of about 4,200 seeds (21574 and 22112). 5,500 other seeds on e86d9ad0 did not show it, but the code named below is the same there.

**Symptom.** After one bad disk, two replicas of a shard count as empty, and the shard stays `recovering`.

**Cause.**

1. The target W of a move is silent in step 2 before it has taken over, and is replaced automatically.
2. `redirectMove` hands the replica back to X, which is to copy one of the complete pair.
3. W returns before that copy. It is no longer timed out, so X copies W, which has no votes, and counts as an empty disk.
4. Another disk fails before X has rejoined. X and W report `recovering` meanwhile.

**Attempt**, on paper only. X could copy the complete pair whenever its predecessor is damaged. In seed 22112 that pair had just restarted and did not vote, so X would also have to wait for it, which blocks the handover if the pair needs X to rejoin.

**Test.** `RedirectedHandoverTest` is expected to fail.
