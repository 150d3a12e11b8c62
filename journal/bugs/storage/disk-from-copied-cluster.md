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

## From a copy that ran with two nodes

**Found by** the model-run developer of the stamps.

**Symptom.** The copy ran with two nodes and the witness. Its disk was accepted, and its rows replaced the original's.

**Cause.** A replica stamped its disk only while both peers had caught up.

**Fix.** A rejoin through one peer draws a *pair stamp*. Its fences store it on both replicas, and its exclusion record on the witnesses, so it is durable before the first vote and needs no further request. As before, it has two holders besides the disk, of which at most one is bad. A witness restores the stamps from the replicas after its start.

**Rejected.** Refusing a disk that claims an exclusion of which neither its partner nor a witness knows: the peers' next fence removes that evidence. Stamping once the pair is complete: it acknowledges writes before that.

**Format.** Earlier releases ignore the fields of the pair stamps, and a witness says in its reply whether it stores them. So no format version is needed.

**Cost.** Up to about 200 bytes in a replica's state and in each reply, and 60 in a witness's record.

**Test.** `PairedCopyScenarioTest`.

## Pair stamps stopped shards with one bad disk

**Found by** a model-run tester of storage, before any release had pair stamps.

**Symptom.** A restarted pair with one old disk waited for the third node. Three running nodes with one bad disk waited if the witness was down, empty or of an earlier release.

**Cause.** Pair stamps shared the map of the join stamps. A later one made a disk provably old, and the reset erased the claim to be complete that its partner needed. And a stamp was undecided whenever nobody confirmed it.

**Fix.** Pair stamps have their own fields and check (`PairStamps`), which follows that of the join stamps. It refuses a disk only if all witnesses answer and lack the stamp, no peer knows it, and the partner is not empty. Replicas keep the last 8 pair stamps, so the partner recognizes an old disk of its own cluster. A running node keeps refusing a disk if a witness then stops.

**Cost.** The copy's disk is accepted in the cases under [Limits](#limits). While a witness is silent, the states equal those of a single cluster whose partner has an old disk, and three nodes must serve.

**Tests.** The tests of `PairedCopyScenarioTest` whose names begin with `recovers`, and `keepsRefusingTheDiskOfACopyAfterTheWitnessHasStopped`.

## A chosen map that only the departed node holds

**Found by** a model-run tester of storage, by reading.

**Symptom.** Without witnesses, only the departed node had learned the last step of the move of the register's shard. The successor's disk was emptied, and all nodes restarted. The shard waited for good.

**Cause.** The successor needed an answer from the departed node, which withheld its map. That map had removed the replica whose stamp could have verified it.

**Fix.** A peer's accepted value of the register verifies the map too.

**Test.** `CopiedDiskScenarioTest.spreadsChosenMapThatOnlyTheDepartedNodeHolds`.

## The original's data was not kept if the disk was accepted

**Found by** a model-run developer who checked the cases under [Limits](#limits).

**Symptom.** The copy's records overwrote the original's in an ordinary rejoin or repair, and no node kept the old ones.

**Cause.** Only the recovery options made a node preserve its disk.

**Fix.** Each rejoin first looks for a participant whose last rejoin nobody confirms (`PairStamps.hasUnconfirmedRejoin`), and makes the other participants keep their data in `discarded/<time>`. Shards without witnesses now draw pair stamps too, which refuse no disk there. For a disk without a pair stamp, the evidence is a join epoch above the epochs of both peers.

The request is an empty `discard_void_records`, which all releases since 13aa3cd3 accept, so the protocol and the formats are unchanged. That release does not preserve its disk.

**Rejected.** Preserving from each node's own poll: a running node can miss the short time before the copy's node has rejoined. Preserving whenever a peer's record replaces one that it does not descend from: every unfinished write would cause that, and the copy's deletes would not.

**Cost.** The same states arise in a single cluster, if a node restarts after a rejoin through one peer, that peer's disk is old or empty, and no witness confirms the rejoin. The shard serves as before, but up to two nodes keep a directory of hard links, with its space and its deleted content, until the operator deletes it. Creating it delays their writes.

**Tests.** `PairedCopyScenarioTest.preservesTheOriginalBeforeUsingAnUnrecognizedDisk` and `DiscardedWritesTest.preservesTheOriginalBeforeUsingTheDiskOfACopyThatRanWithTwoNodes` rebuild the original from the preserved disk.

## The original's data was not kept with the partner down, or a second time

**Found by** a model-run tester of the previous fix.

**Symptom.** The copy's 31 rows replaced the original's 10, and no node had a new directory in `discarded/`.

**Cause.** The check required an answer of the stamp's partner, but a rejoin can use the complete third replica alone. And a process preserved its disk only once, which a harmless old disk could use up.

**Fix.** A complete source must know the stamp too, since it has rejoined after the pairing. `DiskPreserver` allows another directory once the shard's three replicas have been seen to vote together. So the retries of a rejoin, the restarts during it and the node's other shards share one directory.

**Cost.** Each recovery that is like the use of a copy's disk now leaves a directory, not only the first of a process. So does each use of a recovery option that discards writes.

**Tests.** `PairedCopyScenarioTest.preservesTheOriginalWhileThePartnerOfTheCopyIsDown` and `preservesTheOriginalAgainAfterTheShardHasRecovered`. `preservesOnceWhileARejoinIsRetried` and `preservesNothingAfterRestartsWhileAFormerPartnerIsDown` check the number of directories.

## Commits after the preservation are not kept (open)

**Found by** a model-run tester of storage.

**Symptom.** A node started on a copy's disk while clients wrote. In 3 of 5 runs, 1 to 38 acknowledged rows were neither readable in the cluster nor in `discarded/`. With the writers stopped first, all were preserved.

**Cause.** `Rejoin.rejoinShard` calls `preservePeersOfPossibleCopy` before any fence, and the peers accept writes between their checkpoints and the arrival of the copy's records.

**Failed attempts.** Both sent the same request from `fenceReplicas`, after the fences.

- Only in the rejoin of the copy's node. Both tests below still failed, and the peers still preserved their disks before any fence. A peer that the copy's disk excludes rejoins too, and sends the request itself.
- In every rejoin. The writes before the fence were then preserved, but not those after it: a fence only raises the epoch, and clients continue in the new one. Their records have higher ballots than the copy's, but by reading they would continue a log whose earlier entries the copy replaces. `PairedCopyScenarioTest.preservesOnceWhileARejoinIsRetried` failed too, since it expects the directories although no fence arrives. And, by reading, the fence removes the only evidence against a disk without a stamp, its higher epoch, so a rejoin that is interrupted there would preserve nothing.

A fix has to stop the peers' votes from their checkpoints until the rejoin ends. That would also stop the shard when a single cluster recovers from one old disk, and was not tried.

**Workaround.** Stop the writers before the node starts.

**Tests.** `UnrecognizedDiskTest.preservesWritesAcknowledgedBeforeTheFence` and `preservesWritesAcknowledgedAfterTheFence` are expected to fail.

## Limits

The stamps need cluster format version 5, and the copy's node must have finished its last rejoin, with both peers or with one and a witness. Its map otherwise spreads only if the peers cannot read the register, and one of them is still in the register's shard.

A pair stamp does not refuse the copy's disk if, when that disk starts:

- A witness is silent, empty or of an earlier release.
- The partner's disk is empty.
- A peer holds 8 later pair stamps, or a later trusted history.

Without witnesses, two nodes of a copy serve if the third was excluded when it was taken, or with `--trust-disk`. The disks of the original and one of the copy are then exactly those of a single cluster in which the partner was rolled back, where that disk alone has the last writes and must be accepted. A stamp on the partner alone would decide only once the original's partner has caught up. It would also replace the stamp that all three know, and so let the disk of a copy that once ran with three nodes pass. `UnrecognizedDiskTest` shows this case and that of a silent witness, and is expected to fail.

The original's data is not preserved in these cases:

- The copy's last rejoin left no stamp, and its epoch is not above those of both peers, or one of them is empty or down. It leaves none below cluster format version 5, if it was interrupted, or if an earlier release ran it with two nodes. Without a random stamp, the states are those of a cluster without any fault. Preserving them would leave a directory after ordinary restarts.
- A node is down when the copy's disk rejoins. The running node preserves its data, and the writes that it had missed remain only on the disk that was replaced.
- The node has already preserved its disk since its process started, and the shard's three replicas have not voted together since. The request does not identify the disk, so it equals a retry.

`UnrecognizedDiskTest` shows the first and the last case, and is expected to fail.
