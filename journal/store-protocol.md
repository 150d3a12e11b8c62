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

## Witnesses

Three faults stopped the store although two nodes with intact disks were connected: (1) A is cut off and excluded, then B is cut off as A returns; (2) the same with crashes; (3) two or all nodes crash together, and one stays down.

### Three processes cannot do it

In each case, two nodes see exactly the same in a harmless history and in one with a single bad disk.

| To allow | The harmful history | It looks like |
|---|---|---|
| 1 and 2: C serves with A | A and C write. A fails, C rolls back, B returns. B and C both say "complete without A", and lack the writes | A is dead for good and C restarts, which must keep working |
| 3: A restarts and serves with C | A and B write without C. Both crash, and A rolls back | No such write happened |

A majority of five with two witnesses does not help either: {A, C, W1} and {B, C, W2} share only the bad disk.

### Options

| Option | Result |
|---|---|
| Witnesses store exclusions only | Solves 1 and 2, but not 3 |
| All in-sync replicas acknowledge, and a slow one is excluded quickly | Not built. Every commit waits for the slowest replica, and a p99 under 200 ms during a pause needs an exclusion timeout near 100 ms, which the disk stalls below exceed |
| A witness attests every write | Not built. Two syncs in sequence for every commit |
| The third replica or a witness, whichever is first | Chosen. A commit waits at most 1 ms, a round trip and a small sync longer than before, and no timeout had to shrink |

Steps that worked before need any one witness, and a pairing needs all. So every pairing shares a replica and a witness with every other step, and one of those two disks is good. A second witness makes the old steps more available and pairings less so. Reads are confirmed too, since a reader may return a value whose writer never finished.

### What stays unavailable

- A is excluded, B and C both crash, and only A and C return. C may have rolled back within the time in which B and C wrote without attestations. Attesting those too would allow it, at two syncs for each commit for as long as a node is down, and with the witnesses needed all that time.
- One storage node and all witnesses are down. If A and B served, then A could roll back, and {A, C, W} would share only A's disk with them.
- A returns with an empty or provably old disk while B is down. A complete C could safely refill it; that is not built.

### Wrong turns

Found by reasoning, before the simulation ran:

- One number for both "may vote again" and "has caught up". After a pairing A votes at once, but lacks what B and C wrote until it has synchronised. Had the pairing cleared its exclusion, A could have paired with a rolled-back B.
- A rejoin copied from one peer and then from the other. Interrupted between them, it left an unchosen record on two replicas, which a pairing would have served as chosen. `--trust-disk` had the same flaw. It now installs only the higher record.
- An attestation that was delayed across a rollback of the witness passed an exclusion that the witness had lost. It now names the witness's incarnation from before the round.
- Attesting a version before its sync would have made an intact disk look old after a power loss.

Found by reasoning after 6,000 seeds had passed, because the simulation did not yet add witnesses: a new witness alone could record an exclusion, which a pairing under the previous version of the shard would not read.

Found by the simulation: one of the first 240 seeds took over 5 s to serve. A client's round waited 2 s for a paused node even if the other two had paired meanwhile; it now asks them every 250 ms.

The planted bugs "no attestation" and "no exclusion record" were first found by 1 and 3 of 1,000 seeds. The clients' keys advanced with time, so after an outage nobody read the lost ones. With keys that advance with completed operations, and more outages that move from node to node, 6 and 1 of 300 seeds found them.

200,000 new seeds (165 million operations, 938,000 old or empty disks, 293,000 progress checks) found no loss and one deadlock. A node had paired with an old disk, and the returning third node knew of a purge that proved it. The third waited for it to catch up, and it waited for the third's rejoin. A replica that has paired but not yet synchronised now rejoins as soon as both peers answer. With that, 89,000 further seeds passed.

### Cost

`StoreBenchmark` with `-Dwharf.benchmark.witnesses` 0 and 1 in turn, on an 8-core virtual machine with one disk for all processes. Each cell has the three runs, in ms. The machine was about half as fast after the first pair.

| Entry and condition | p50 without | p50 with | p99 without | p99 with |
|---|---|---|---|---|
| 32 KiB | 1.9, 4.1, 4.2 | 3.1, 6.3, 4.4 | 4, 10, 11 | 5, 16, 12 |
| 256 KiB | 3.9, 5.1, 5.4 | 3.7, 6.3, 6.3 | 8, 14, 11 | 7, 19, 15 |
| 1 MiB | 8.0, 12.8, 10.4 | 9.4, 13.0, 11.0 | 153, 163, 186 | 163, 166, 160 |
| 32 KiB beside uploads | 3.9, 12.1, 7.3 | 6.3, 10.5, 10.8 | 361, 353, 185 | 182, 173, 168 |
| 32 KiB, a node killed | 1.9, 5.1, 3.2 | 3.1, 7.5, 6.0 | 7, 14, 14 | 11, 23, 20 |
| 32 KiB, its catch-up | 2.0, 3.8, 4.0 | 2.0, 3.9, 3.5 | 11, 14, 18 | 12, 18, 18 |

Under `bench mixed` at 50,000 rows/s with the client on the same machine, and a storage node killed and restarted, the p50 of ingest was 12.2 and 6.9 ms without the change, and 8.8 and 8.2 ms with it. The p99 ranged from 31 to 436 ms, and reached 400 ms in both builds before any fault, so it decides nothing.

A default local cluster on that machine, with one client that inserts rows, three times each. The time until the next commit runs from SIGCONT, or from the return of the last `cluster start-node`.

| Fault | Seconds |
|---|---|
| 1, with SIGSTOP | 1.6, 1.6, 1.9 |
| 2 | At most 0.1 |
| 3, two nodes killed | Under 0.1 |
| 3, all storage nodes and the witness killed | 0.5 |

## Blobs of a key that is overwritten often

A 730 KB object that was replaced 50 times a second left 42,000 blobs, 21 GB, on each node within 13 minutes. A removal required the key's record to be chosen and to have no promise, and the next write always came first. A replica now remembers the last ballot that relied on each blob, and any higher chosen ballot frees it. A failed conditional write also reports its blob, which used to wait for the scrubber.

## Not done

- Pacing of blob writes. While commits flow, a node could keep one chunk in flight instead of two, start none during a commit's sync, or pause between chunks. The prototype's figures suggest a gain, but this store has not been measured with any of them.
- A 1 MiB entry takes about 5 times the disk's floor. RocksDB copies it into the batch, the log and the memtable; a content log of our own is the next step if large entries become common.
