# Keys that a full node had missed were unreadable while another node was down

**Found by** the model-run developer who [bounded the completions](full-storage-node.md) of a full node.

**Symptom.** One node was full and had missed more than 32 MiB of log entries. After a second node stopped, reads of the other missed keys timed out.

**Cause.** A record on one of two replicas may be an unfinished write, so a reader must copy it to the other, which had no space.

**Fix.** While all three nodes run, the full replica's repair learns that each missed record is chosen, and stores its ballot without the value. That ballot forms a quorum with either holder. The node is `recovering` until it has fetched the values. A rejoining peer copies such a ballot, so that an old disk is not `up` without the value. Completions of up to 4 KiB, such as leases, may use the same space as ballots, down to a 32nd of the reserve.

**The same mistake elsewhere.** A full node that restarted copied every log entry that it had missed into its reserve, without a bound. A model-run tester of the operator's tools saw such a node exit with ENOSPC at every start. Its rejoin now omits the values that both peers hold (`RecoveryScenarioTest.rejoinsWithoutFillingTheReserveOfAFullDisk`).

**Rejected.** Accepting a completion without its value: a reader would return a write that only one disk holds.

**A burst before the failure.** At first only the repair stored ballots, every 5 s. On real processes, a burst of log entries just before the second node stopped exceeded a 32nd of the reserve, and a compute node could not start. A full replica now learns the ballots of log entries every 0.1 s, without reading their content (`RecoveryScenarioTest.readsLogEntriesThatAFullNodeMissedShortlyBeforeAnotherNodeStops`).

**Limit.** What the node missed after its last pass, or while it was unreachable, must still fit into a 32nd of the reserve. With less than that free, it stores neither ballots nor values, because RocksDB stops at its first ENOSPC. A lower threshold only moves this limit. A node that cannot write must not complete a read either. Let A be full, and B stopped:

1. A write x reaches only C, and its client dies. C's disk is the same as if B had accepted x too.
2. A read returns x, although A has stored nothing.
3. C's disk is replaced, and B returns. A and B report x as absent.

`StorageMajorityTest.readsKeyThatANodeWithoutAnyReserveMissed` is expected to fail.

**Cost.** Three small rows for each missed key on a full node, and ten comparisons of digests a second with each peer.

**Tests.** `readsKeysThatAFullNodeMissedAfterAnotherNodeStops` in `RecoveryScenarioTest` and `StorageRepairTest`, and `RecoveryScenarioTest.isNotUpWithAnOldDiskWhoseOnlySourceIsAFullNode`. The full disks of the random simulation omit values too.
