# One disk from a copy of the cluster replaced acknowledged commits

**Found by** the model-run developer who fixed [foreign disks](foreign-storage-disk.md); a model-run tester of storage reproduced it.

**Symptom.** A stopped cluster was copied, and both ran. A node of the original then started on the copy's disk. It became `up`, and the copy's rows replaced the original's.

**Cause.** A copy keeps the cluster id, and nothing recorded that the histories had diverged. The copy's ballots were higher.

**Fix.** After each rejoin, a replica stores a numbered random stamp on all three replicas (`JoinStamps`). Every copy has to start, so it draws other stamps. A disk whose stamp the peers do not know stays out and keeps its data. One for which they know a later stamp is provably old. Two restarted replicas that do not know each other's stamps do not pair.

**Rejected.** Comparing epochs: either cluster may be ahead. Emptying every disk with an unknown stamp: beside two rolled-back disks, that would destroy the only current one. A replica therefore keeps the ids of its last 8 stamps, by which it recognizes old peers.

**Limits**, by reading. The stamps need cluster format version 5, and all three nodes of the copy running together once. A copy of a running cluster is not recognized if all nodes of the original then restart for the first time, with the wrong disk among them: that equals two old disks. A later shard map of the copy still spreads.

**Cost.** Four small writes after each rejoin, and up to about 130 bytes in a replica's state and in each reply. More old disks are provably old, and so need both peers.

**Tests.** `CopiedDiskScenarioTest`. `UnrecognizedDiskTest` is expected to fail. The simulation's runs with the latest format use the stamps.

**Beside an empty disk.** A model-run tester of the fix showed that a copy's disk is still accepted if all nodes restart and another disk is empty. Those are two bad disks. `removeRejectedDisks` compares two unrelated replicas only
if no third one answers, and the empty one then merges both histories. No fix was tried yet. `UnrecognizedDiskTest.refusesDiskFromACopyBesideAnEmptyDisk` is expected to fail.

**With a later shard map.** The same tester let the copy add two nodes and remove nodes 1 and 2. One disk of that copy then made the original's nodes 1 and 2 adopt its map and delete their replicas, for good. `ShardRouter.isTrusted` and
`NodeReplicas.adoptMap` accept any later map with the cluster id, also from a node whose stamp has not been checked. No fix was tried yet: a node may be the only one that knows the chosen map, and needs its peers to adopt that map before
it can rejoin. `UnrecognizedDiskTest.ignoresLaterShardMapOnADiskFromACopy` is expected to fail.
