# A copy's shard map spread after its disk had been overwritten as an old one

**Found by** a model-run tester of the fixes for [a copy's disk](disk-from-copied-cluster.md).

**Symptom.** A node started on a copy's disk, for which its peers knew a later stamp. It caught up, but kept the copy's later map. At the next restart of all nodes, with the third a few seconds late, the whole cluster adopted that map. If the copy had been shrunk, shards lost their members.

**Cause.** The reset of a provably old disk erased the stamp that marked it as foreign, and the rejoin stored one that the peers knew. `MapVerifier` accepts the map of such a disk while the register is unreadable.

**Fix.** `MembershipMonitor` resets the disk only after its map is verified or superseded. Until then the node stays `recovering` with the copy's stamp, and reports that no other node has its map.

**Cost.** A copy's disk with a later map must be emptied by the operator. An old disk of the cluster itself waits for one exchange of maps.

**Test.** `CopiedDiskScenarioTest.ignoresLaterShardMapOnASupersededDisk`.
