# Latency and capacity of ingest

## Problem

At the reference load, ingest had a p99 of about 20 ms against an aim of 10, and 8x built a backlog. A fifth of the commits are
upserts and they are the slowest, so the overall p99 is about their p95.

## Where the time goes

Timers on each stage, on an idle 32-core virtual machine at 1x. Means of the fastest 90%, in ms, before the changes below. The
INSERT column is estimated from a mean that included as many single-row inserts:

| Stage | COPY | INSERT with literals | Upsert |
|---|---|---|---|
| Receive and parse | 0.9 | 1.6 | 0.5 |
| Wait for the previous upsert | | | 0.6 |
| Plan and execute | 0.0 | 0.8 | 3.5 |
| Check keys | 0.1 | 0.1 | 0.7 |
| Encode | 0.1 | 0.2 | 0.2 |
| Commit: queue, validate, put | 2.7 | 2.7 | 3.0 |

The roofline of a commit is one sync, 0.5 ms on this disk, and one loopback round trip. We measure 0.8 ms in the storage node and
1.7 ms for the put, so a commit of 2.1 ms is about 3x above it. The rest is ten wake-ups of threads on idle virtual cores:
the scheduler's statistics show as much time waiting to run as running, on cores that are mostly idle.

An upsert reads 500 keys' old rows from 12 columns. A random read cost about 100 ns even in a loop that does nothing else, so
the 6,000 reads and the key lookups put its floor near 1.5 ms in a columnar layout.

## Changes

| Change | Gain by itself |
|---|---|
| Literal rows go from the text to vectors, as in COPY, with no token, syntax node or expression for each value | The client's median went from 6.5 to 5.0 ms |
| An upsert or update that keeps its keys does not look them up a second time | Key check 0.7 to 0.2 ms |
| The statement cache takes long texts that have parameters | Not measured. Drivers that never name a statement parsed 6,000 parameters each time |
| Storage gets one more share of a local cluster's cores, and maintenance one less | Not measured by itself. Maintenance used 0.5 cores at 8x, and storage 2 |

## What did not work

- **Short time slices.** Linux 6.12 lets a thread with a short slice preempt others when it wakes. A first trial seemed to cut
  the p99 from 31 to 21 ms, but the 31 was the first run on a new machine, which is always slower because of
  [first-touch memory](heap-growth.md). At 5x, ingest p99 was 152 ms with short slices and 113 ms without.
- **Warming columns at normal priority.** At 8x the idle-priority threads starved and delayed flushes. With a normal share, 5x
  had p99s of 113 ms for ingest and 24 ms for dashboards, against 71 and 7 ms, and 8x failed either way. Commit 28a8151 has both
  changes. These are single runs.
- **G1 with huge pages.** The guess was that TLB misses made the upsert slow. It went from 3.2 to 3.0 ms, and pauses of 25 to
  58 ms raised the p99 to 23 ms.
- **Short gather loops**, so that cache misses overlap: 3.2 to 3.0 ms, within the noise.
- **No core pinning.** The two scans then share the cores with ingest, and its p99 rose from about 18 to 32 ms.

## The tail of a put

Timers at 1x, with all nodes on one 8-core virtual machine, in ms. The disk's synced overwrite of 20 KB took 0.3 to 0.4.

| Stage | p50 | p99 |
|---|---|---|
| The owner validates a batch | 0.23 | 1.1 |
| The put | 1.8 | 5.3 |
| Of which in a storage node | 1.1 | 4.1 |
| Of which RocksDB's synced write | 0.8 | 3.0 |
| Publishing and pushing | 0.09 | 0.6 |
| The whole commit, with its wait for the previous put | 2.6 | 9.4 |

Slow puts came in bursts, and flushes, compactions and checkpoints upload during several percent of the time. We guessed that a commit's sync
waited behind theirs. Sequential runs could not tell, because the hosts' load changed the median put from 1.8 to 5.6 ms. So one run
switched among all variants each second. Three storage nodes shared 3 cores and a disk. These are the puts of 16 KB that began during an
upload or download of 6 MiB, on two machines, in ms:

| Variant | p90 | p99 | The upload's median |
|---|---|---|---|
| No transfer | 3.2; 3.0 | 5.6; 5.0 | |
| Unchanged | 10.0; 9.3 | 15.6; 14.9 | 64; 56 |
| One chunk at a time instead of two | 8.1; 7.5 | 11.7; 12.5 | 72; 61 |
| A sync for each 256 KiB | 7.7; 7.5 | 11.4; 11.3 | 79; 69 |
| Both | 5.9; 5.1 | 9.5; 8.8 | 93; 79 |
| **Time slices of 0.3 ms for the threads of votes** | 6.3; 5.3 | 8.9; 7.9 | 68; 55 |
| **Bulk threads at nice 10** | 6.1; 5.7 | 11.9; 10.1 | 57; 54 |
| Bulk threads under `SCHED_IDLE` | 5.2; 4.2 | 8.3; 7.1 | 57; 57 |

So much of the wait was for a core, and scheduling removes as much of it as pacing does, without slowing the upload. `SCHED_IDLE` would
starve flushes on shared cores. Unlike the earlier trial of short slices, only the threads of the commit path get them.

Then `bench mixed` at 1x, switching every 250 ms for a minute, on four machines. The p99 of the put and of the whole commit, in ms:

| Variant | Put | Commit |
|---|---|---|
| Unchanged | 15.7; 11.2; 12.9; 7.7 | 23; 24; 19; 13 |
| Short slices, on the owner too | 11.9; 7.8; 10.7; 8.0 | 23; 16; 17; 16 |
| **And storage's bulk threads at nice 7** | 10.8; 7.1; 8.5; 6.3 | 22; 15; 15; 12 |

| Other change | Gain by itself |
|---|---|
| The sender of a vote or of its reply writes to the socket itself, which removes two hand-offs. Not with TLS | The median put fell by 0.12 to 0.36 ms (6 to 15%) in all six windows of two clusters that ran side by side. That prototype used the JDK's sockets |
| A delete does not read the object. Trimming read each entry of up to 16 KiB on the write thread of all three replicas | Not measured. All prepares took 2% of a storage node's CPU |

## Not built

- **Validation during the put.** With [encoded tails](lazy-tails.md), validation is a ninth of the loop at 1x and at 10x (1.1 ms beside a
  put of 8.8 ms between machines). That did not justify a speculative state that a failed put must discard.
- **A content log instead of RocksDB's.** It would save the second write of each entry: RocksDB's flushes are 12% of a storage node's CPU at 10x.
- **More insert commits in flight from each node.** Switching among 1, 2, 3, 4 and 8 every 0.5 s in `bench commits` showed no consistent difference.
