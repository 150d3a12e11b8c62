# Adding and removing storage nodes online

## Problem

The layout was a function of the node count, and three nodes had one shard. Growth therefore needs two operations, a split and a move, in a protocol whose safety argument (rejoin, exclusion, purge) assumes three fixed replicas and allows one of them an old or empty disk.

## Options

None but the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Many shards from the start, split locally at an upgrade | A three-node cluster would pay for 48 shards in every listing, poll and purge |
| Immutable shards: seal a key range, copy it to a new shard | The range is unavailable from the seal to the end of the copy, also if the mover crashes. All three replicas copy, though one moves |
| The new node rejoins as the old one with an empty disk | Every move spends the one bad disk that the protocol tolerates. A write that only the old node and one other hold is lost if that other is rolled back |
| The old node is a third source of every rejoin during the move | Changes rejoin and its interplay with exclusion |
| **Hand the replica over, then rejoin as after a restart** | Chosen. Rejoin, exclusion, repair and purge keep their logic |

## Decisions

**A replica is a position in a shard, not a node.** The successor mirrors the frozen predecessor's records and state, and counts as silent until then. Whatever happens to either node is thus a crash or a bad disk of one replica, which the protocol already survives. An exclusion passes to the successor.

**A split moves no row.** Rows were already prefixed by the formatted shard, and only the digest buckets cut across slots. Format 2 aligns them, so a split copies one state row and the promises in memory. The price is that a listing scans the keys of the whole prefix on each of a node's shards, 3 to 6 of them.

**Versions for each shard, checked on every request.** A quorum or a rejoin that mixed a split and an unsplit replica could copy half the keys and vote on all. Blob transfers are exempt, since only the promise that follows relies on a copy; otherwise a long upload would restart at every step of a move.

**The map lives in the store.** It needs no second consensus service, and any of its three nodes continues a move. The price is that a lost node cannot be replaced at a new address while that shard has no majority.

**The handover waits for both other replicas.** Found on paper: B and X have excluded A, X is declared lost, and W catches up from B alone. X and A, cut off and unaware, then exclude B, and the shard has two quorums. The same happens in a plain move if X is rolled back. Once A and B both have the new version, X has no partner.

**`up` needs a read of the map.** A disk that is rolled back to before it joined a shard has nothing to catch up on, and would report `up` while a shard lacks a replica's data. For the same reason a predecessor that restarts during its handover is not `up` until the move ends.

## What failed

After the 12-node measurement, three of the machines were formatted again while six nodes of the old cluster still ran with the same secret. Those sent their map, which had a higher version, and the new cluster adopted it and became unavailable. Its nodes would also have deleted the keys that this map assigns elsewhere. The simulation has one cluster, so it could not find this. The first change of a map now gives it a random cluster id. Until then a node adopts a map only from the nodes that it was formatted with, because formatting is local and cannot agree on an id.

## Simulation

The first 10,000 seeds with moves passed at once, which meant little: a planted bug, the handover without its final copy, went unfound in 500 seeds. It needs a write that one remaining replica missed and a bad disk on the other, within the few hundred milliseconds of a handover. Faults aimed at each step of a move (cut the clients off from one replica before the swap, damage a disk after it) find it in 12 of 600 seeds.

The older planted bug, counting an excluded node's votes, had been found by luck: after the random sequence changed, 600 seeds missed it. A bad disk aimed at the replica that the clients pair with the excluded node finds it at seed 56. The missing fence is now first found at seed 1,131, so the test starts its search there.

With these faults, 10,002 seeds found no violation: 11.5 million operations, 64,496 bad disks, 135,354 map changes and 113,571 faults during moves. Neither did 10,000 further seeds.

Five safeguards were then removed, one at a time, for 3,000 seeds each:

| Removed | Failing seeds |
|---|---|
| A successor is silent until its handover | 4 |
| A split or a new version keeps the promises | 3 |
| The move ends only when the successor holds every blob | 1 |
| A predecessor that restarted is not `up` | 6 |
| The handover waits for both other replicas | 0 of 6,000 |

So the last rule rests on the argument above, not on the simulation.

## Measurements

[The figures](../docs/operations/shards.md#figures) are single runs. From 3 to 12 nodes, log writes and uploads gain 3.1x of a possible 4x, with the same 144 and 36 closed loops at every size; more loops were not tried. The p99 before the rebalance was higher than during it, so the cost of a paced move is below the noise of these machines. Unpaced moves were not measured. A successor voted 23 to 75 ms after its handover.

The commit path gained a lookup of the shard and a comparison of its version. `StoreBenchmark`, alternating on one 8-core virtual machine, shows no difference beyond its noise. For 32 KiB entries at 200 a second, p50 and p99 in ms:

| Before | After |
|---|---|
| 4.4, 9.7 | 3.4, 4.8 |
| 3.6, 6.9 | 5.5, 12.0 |
| 6.0, 12.3 | 4.4, 10.1 |

A four-node store written by the previous release was converted, grown, shrunk and moved to other ports, and `wharf verify` found no problem. The test in the suite uses a store that it converts back to format 1.
