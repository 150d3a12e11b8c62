# The parts of a partitioned cluster took the leases in turn

**Found by** a model-run tester of recorded histories.

**Symptom.** With two parts of two compute nodes that both reached storage, the lease moved every few seconds, with 57P03 each time. A lone node with the only clients never
got the lease from a larger part. Neither VACUUM FULL nor a write on a node that was no watcher of the owner caused a takeover.

**Cause.** Each part had a witness, and so evicted the other's owner, which rejoined and did the same. Each new incarnation also forgot how long the owner had been silent.

**Fix.** A node that gained a lease after its last response belongs to another part, and is not evicted for being unreachable. The check is repeated inside the topology's
conditional write. From then on a lease moves only for failing writes: from an idle owner, or to a majority. Any node whose writes fail watches the owner, and keeps its timers
when it rejoins. A node takes a lease back only if the owner can ping it too, or a one-way partition would make it immune.

**Failed and rejected.** An earlier guard let no node evict just after it had rejoined, so a part without clients could keep the lease. Evicting only from a majority would do the same.
Evicting each node only once would leave maintenance and distributed scans with unreachable nodes.

**Cost.** If two parts of equal size both write constantly, one gets 57P03 until the partition ends. Unreachable nodes without leases are still evicted again and again.

**Tests.** `FailureDetectionTest.twoHalvesOfAClusterDoNotAlternateAsOwners`, `ComputePartitionTest`.
