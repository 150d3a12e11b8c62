# One disk from a copy of the cluster replaced acknowledged commits

**Found by** the model-run developer who fixed [foreign disks](foreign-storage-disk.md); a model-run tester of storage reproduced it.

**Symptom.** A stopped cluster was copied, and both ran. A node of the original then started on the copy's disk. It became `up`, and the copy's rows replaced the original's.

**Cause.** A copy keeps the cluster id, and nothing recorded that the histories had diverged. The copy's ballots were higher.

**Fix.** After each rejoin, a replica stores a numbered random stamp on all three replicas (`JoinStamps`). Every copy has to start, so it draws other stamps. A disk whose stamp the peers do not know stays out and keeps its data. One for which they know a later stamp is provably old. Two restarted replicas that do not know each other's stamps do not pair.

**Rejected.** Comparing epochs: either cluster may be ahead. Emptying every disk with an unknown stamp: beside two rolled-back disks, that would destroy the only current one. A replica therefore keeps the ids of its last 8 stamps, by which it recognizes old peers.

**Cost.** Four small writes after each rejoin, and up to about 130 bytes in a replica's state and in each reply. More old disks are provably old, and so need both peers.

**Tests.** `CopiedDiskScenarioTest`. The simulation's runs with the latest format use the stamps.

## Beside an empty disk, and at the first restart

**Found by** a model-run tester of the stamps, and by reading.

**Symptom.** After a restart of all nodes, a copy's disk was still accepted if another disk was empty, or if the copy had been taken while the original ran.

**Cause.** Two unrelated replicas were compared only if no third one answered, so an empty one merged both histories. And a disk whose peers knew only its earlier stamps was taken for the current one beside two old ones.

**Fix.** Both cases are undecided, and no rejoin uses such a disk. The operator replaces it, or uses `--accept-data-loss` on an old or empty disk.

**Cost.** Two old disks beside a current one that has restarted since now need that option even if no purge proves them old.

## With a later shard map

**Found by** the same tester.

**Symptom.** The copy added two nodes and removed nodes 1 and 2. One disk of it then made the original's nodes 1 and 2 adopt its map and delete their replicas, for good. A witness's disk did the same, and the disk of a finalized copy finalized the original's format.

**Cause.** Every node passed on any later map with the cluster id.

**Fix.** A node withholds the map that it has read from its disk, and plans no successor, until `MapVerifier` finds another node with the same. A node may be the only one that knows a chosen map which its peers need: the other acceptor's disk may be the bad one. So a replica of the register also passes its map on if a peer in that shard knows its stamp and the register is unreadable for 2 s. Separately, a node deletes records only after two members of their shard have caught up.

**Rejected.** Checking at the receivers: clients of earlier releases would still spread the map. Silencing all replicas of such a node: restarted peers may need an old disk's answer to rejoin.

**Cost.** One request to each node after a start. The only holder of a chosen map delays its shards by up to 2 s.

## Limits

The stamps need cluster format version 5, and all three nodes of the copy running together once. Without a new stamp, a copy's disk looks like the current one of a node whose partner has lost their common writes, which must be accepted. Its map then spreads only if the peers cannot read the register, and one of them is still in the register's shard.

For a copy that ran with two nodes and the witnesses, one check was designed and not built: refuse a disk that claims an exclusion of which neither its partner nor any witness knows. But the peers' next fence raises their epochs and removes that evidence, so the disk would be accepted at its next start. A stamp for pairs would be durable, but was not tried. Such a disk is already provably old once the original has restarted that node or purged a tombstone. `UnrecognizedDiskTest` is expected to fail.
