# Keys that a full node had missed were unreadable while another node was down

**Found by** the model-run developer who [bounded the completions](bug-full-storage-node.md) of a full node.

**Symptom.** One node was full and had missed more than 32 MiB of log entries. After a second node stopped, reads of the other missed keys timed out.

**Cause.** A record on one of two replicas may be an unfinished write, so a reader must copy it to the other, which had no space.

**Fix.** While all three nodes run, the full replica's repair learns that each missed record is chosen, and stores its ballot without the value. That ballot forms a quorum with either holder. The node is `recovering` until it has fetched the values. A rejoining peer copies such a ballot, so that an old disk is not `up` without the value. Completions of up to 4 KiB, such as leases, may use the same space as ballots, down to a 32nd of the reserve.

**The same mistake elsewhere.** A full node that restarted copied every log entry that it had missed into its reserve, without a bound. A model-run tester of the operator's tools saw such a node exit with ENOSPC at every start. Its rejoin now omits the values that both peers hold (`RecoveryScenarioTest.rejoinsWithoutFillingTheReserveOfAFullDisk`).

**Rejected.** Accepting a completion without its value: a reader would return a write that only one disk holds.

**Limit.** The repair runs every 5 s. What the node missed after its last pass must still fit into a 32nd of the reserve. With less than that free, the node stores neither ballots nor values.

**Cost.** Three small rows for each missed key on a full node.

**Tests.** `readsKeysThatAFullNodeMissedAfterAnotherNodeStops` in `RecoveryScenarioTest` and `StorageRepairTest`, and `RecoveryScenarioTest.isNotUpWithAnOldDiskWhoseOnlySourceIsAFullNode`. The full disks of the random simulation omit values too.
