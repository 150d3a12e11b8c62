# Zones, and replacing a silent storage node

## Problem

With more than three storage nodes, two replicas of a shard could share a zone. A dead node left its shards with two copies, and stopped the purge of their tombstones, until an operator removed it.

## Zones

Each node writes its own zone into the shard map. A list of zones in the configuration would let planners with different files undo each other's moves. A move must add a zone to its shard, or else keep the zones and narrow the difference of slots, so every sequence of moves ends. Without zones the placement is unchanged.

## Replacement

| Option | Simulation |
|---|---|
| Declare the silent node lost, as an operator would | At least 5 of 4,000 seeds never recovered. The successor of a lost node starts as an empty disk, so one real disk fault made two. The automation had used up the one bad disk that the guarantees allow |
| Drain it, and copy from the pair that has excluded it | Chosen. 6,000 seeds passed |

The pair is complete, so no chosen value depends on the silent node's votes. Once both have the shard's next version, that node cannot rejoin either. A copy of one of the two is therefore as good as its disk, and the successor counts as intact. The silent node also keeps its data until the successor has every blob, and its return turns the move into an ordinary one.

The first design's free-space check stayed: four nodes that are 80% full would otherwise fill the remaining three, and stop all writes to repair a missing third copy.

## Not done

- Compute nodes have no zone, so neither reads nor the placement of owners prefer one.
- The loss of a zone is tested in the simulation and with processes on one machine, not on separate machines.
