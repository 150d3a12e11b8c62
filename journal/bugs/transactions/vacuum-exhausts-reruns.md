# An autocommit write got 40001 because the machine was slow

**Found by** a run of the test suite on an overloaded machine. On 4 cores, 2 of 12 runs of `PartialUpdateTest.losesNoConcurrentUpdateOfAnyColumn` failed.

**Symptom.** A `MERGE` on the primary key of a wide table got 40001 beside `VACUUM FULL`, with the hint that it "uses an altered relation".

**Cause.** Each fence of a vacuum makes a bulk update with partial files run again whole. Those runs counted toward the limit of two reruns of over 40 ms,
which is meant for statements that cannot recompute single keys. A vacuum used to set one fence. Since faec1ec7 it sets one in
[each round](../memory-and-overload/vacuum-never-ends-beside-bulk-updates.md), so a single vacuum could exhaust the limit.

Small statements never counted toward that limit, but had two others that depend on speed: 10 s of catching up, and 30 rounds, all of which
are lost if each run outlasts the reservation of 50 ms.

**Fix.** A round that a fence forces counts neither as a slow rerun nor toward the 10 s. The fence is also checked against the files of the last recomputation,
not only those of the first run. A single small write has no time limit, and an autocommit point write that has lost 30 rounds joins its node's queue again,
where cancellation and admission apply.

**Remaining.** A bulk update still ends after 30 rounds, as beside vacuums that follow each other without a pause. So does a point write that commits by itself:
under `SERIALIZABLE`, with a lock, or after its node's queue has stalled for 1 s.

**Test.** `SlowRerunTest`.
