# The protocol of the replicated object store

## Problem

Every commit is one put-if-absent of a manifest entry, so that put's p99 is a floor under ingest latency: beside bulk uploads, and while a storage node fails. The store must also survive a node that returns with an old or empty disk.

## Raft library or per-key Paxos

Two prototypes, each three processes on loopback sharing 6 cores and one disk with other work. Repeats differed by up to 2x, so only large ratios count.

| | Apache Ratis 3.2.1 | Per-key Paxos on RocksDB |
|---|---|---|
| 1 KB put, one writer, p50 | 3.1 ms | 1.0 ms (2.6 ms without preparing the next key) |
| CPU for a put at 40 writers | 1.6 ms | 0.25 ms |
| Longest put after SIGKILL or SIGSTOP of a node | 0.5 to 3.5 s | Under 25 ms |
| Rolled-back disk | Outside Raft's model | Fence, then copy |

Paxos won, at the price of owning rejoin, purge and repair. Its weak spot is contention: 16 proposers on one key took a p50 of about 30 ms. A manifest log has one writer.

A zero-filled ring file instead of RocksDB matched it at 1 KB and doubled its throughput at 32 KB, but would have needed its own index, recovery and compaction. Netty frames cost less than a third of gRPC's CPU for a small call with gRPC's default executor.

Rejoin was first simulated on one write-once key, 2 million runs for each variant. Runs with a violation: no catch-up 71,706; copy from one peer 10,994; copy from both without a fence 30; fence and copy from both 0.

## Decisions made while building it

**Blocking code behind `Environment`.** The protocol is plain sequential code. The simulation runs it in virtual threads that pass one turn between them, so there is no second, callback-style implementation to keep equal.

**Promises are not written to disk.** Every restart raises the epoch, which voids all earlier promises anyway. A prepare needs no sync, so a lease renewal or a delete has one sync instead of two. `--trust-disk` therefore has to fence its one peer too.

**Exclusion is a rule in each reply.** The excluded node may be alive and reachable by clients, and cannot be fenced. Each of the other two says in its votes whom it does not form a quorum with, so exclusion needs no agreement on membership.

**The pair synchronises by reading, not by copying.** The first design copied the higher record, as a rejoin does. That is wrong: if X copies ballot b from Y while the silent Z holds a higher, unchosen ballot, a reader sees b on two replicas and returns it, and Z's value later replaces it. A rejoin from both peers may copy, because it sees the highest ballot of all three. For the same reason a voting replica installs only records known to be chosen.

**An old disk is mirrored, not wiped.** Treating a disk from before a purge as empty makes every rollback of more than a minute a full copy. Discarding only the records that differ from a peer's is as safe.

**Purge lags by an epoch.** Purging the current epoch's tombstones would erase the evidence that a retried write needs. The purge itself raises the epoch and so causes retries, which would then have ended as "outcome unknown".

**Digest buckets ignore the last three digits of a log key.** With a hash of the whole key, a few thousand missed commits would touch most of the 4,096 buckets, and catch-up would scan everything.

## What failed

- The first purge confirmed its tombstones in batches and marked a replica as prepared with the first batch. A disk rolled back to between two batches would have passed as current while it still held a deleted value. Found by reading; the simulation has too few keys for two batches. Now all are confirmed first.
- With 16 ancestors in a value, four threads that incremented one key got "outcome unknown": the winner made 16 writes during a loser's backoff. Three changes went in together, and were not measured apart: 64 ancestors, forgetting attempts below a chosen ballot, and a lead of 64 ballots for a rejected proposer.
- MinIO closes the connection after each 412 without a `Connection: close` header, so the start-up probe's losers left dead connections in the pool and the next request used up its retries on them. Turning off `Expect: 100-continue` was a wrong guess: it changed nothing, and made refusals of large bodies arrive as connection resets. Conditional writes to a custom endpoint then closed their connection, at the cost of a round trip each. Now only a refusal discards it.

## Simulation

The first long run, 10,000 seeds with 8.8 million operations, 86,045 empty or rolled-back disks and 14,070 restarts under exclusion, found no violation. That says little until the checks are shown to fail, so bugs are planted from the test side, by altering messages or the disk:

| Planted bug | First seed that finds it |
|---|---|
| No sync | 0 |
| No catch-up | 1 |
| No check for a disk from before a purge | 2 |
| No fence | 42 |
| Votes of an excluded node are counted | 106 |

The last one went unfound in a search of about a minute, so the first long run had hardly tested exclusion. Two changes to the faults fixed that: half the clients are cut off from one of the remaining pair, so that they turn to the excluded node, and complete nodes are hit more often. With them, 10,000 seeds (8.3 million operations, 84,370 bad disks, 17,022 restarts under exclusion) again found no violation.

## Bulk writes beside commits

In the prototype, one fsync for each 64 MB file raised the p99 of small puts from 2-7 ms to 22-27 ms. Pacing alone gave 14-22 ms, a sync for each MiB 10-11 ms, and both together 3.5-11 ms. O_DIRECT equalled the chunked syncs at twice the throughput; it is not used, because blocks with their checksums are not aligned, and a new file is read at once by other groups.

Four runs of `StoreBenchmark` on a 32-core machine whose load average from other work was 40 to 120. The p99 in ms of 32 KiB entries at 200/s:

| Run | Disk floor | Alone | Beside uploads | Node killed | Its catch-up |
|---|---|---|---|---|---|
| 1 (G1) | | 10 | 22 | 8 | 14 |
| 2 (G1) | 2.5 | 11 | 37 | 8 | 12 |
| 3 (G1, load 120) | 10 | 49 | 38 | 14 | 49 |
| 4 (ZGC) | 3.7 | 11 | 31 | 66 | 43 |

The uploads ran at 200 to 320 MiB/s except in run 3, which is three times that on the one disk. The cause of the 66 ms was not isolated.

## Not done

- Pacing of blob writes. While commits flow, a node could keep one chunk in flight instead of two, start none during a commit's sync, or pause between chunks. The prototype's figures suggest a gain, but this store has not been measured with any of them.
- A 1 MiB entry takes about 5 times the disk's floor. RocksDB copies it into the batch, the log and the memtable; a content log of our own is the next step if large entries become common.
