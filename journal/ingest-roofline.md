# The roofline of a commit

## Problem

The aims are an ingest p99 of 10 ms at 1x, and 1 million rows/s in the realistic profile. Neither was shown.

## Method

A Java agent timed the stages in `bench mixed`. Ingest had 5 cores, and three storage nodes shared 2 or 3 cores and one virtual disk.
Other work kept the 32-core machine's load average between 30 and 170, on the same cores and disk. Each figure is from one run, so
CPU shares and counts are usable, medians are upper bounds, and tails mostly show that load.

A synced overwrite took 0.43 ms for 16 KiB and 0.47 ms for 256 KiB, with a p99 of 3 to 4 ms. A loopback round trip took 0.08 ms.

## Stages

At 2d38bc9f, at 1x of the realistic profile, in ms for 500 rows. The CPU limits are estimates: 1 GB/s for parsing and encoding, and 100 ns for a random read.

| Stage | p50 | p99 | Limit |
|---|---|---|---|
| Receive and decode a `COPY`; Parse; Bind | 0.81; 0.57; 0.35 | 5.4; 4.5; 4.0 | 0.1, and a round trip for `COPY` |
| Confirm the head, before the first of several statements | 2.2 | 60 | 0.08 |
| Check the keys | 0.07 | 1.5 | 0.05 |
| Encode | 0.32 | 3.2 | 0.1 |
| The owner's answer, with its queue and the stages below | 4.6 | 59 | 0.6 |
| Validate | 0.27 | 6.9 | 0.05 |
| The put | 2.5 | 23 | 0.51 |
| Of which in a storage node; of which its mirror | 0.92; 0.16 | 4.7; 1.1 | 0.43 |
| Of which the third replica or a witness, after the quorum | 0.33 | 6.6 | 0 |
| Push | 0.10 | 6.0 | 0 |

A put already has one round trip and one sync. The slowest form is a JDBC batch of upserts, whose two commits run in sequence, and
it is 5% of the requests. So the p99 is about two commits with their reads and their waits for another upsert.

## Serial sections

| Section | Cost at 10x | Limit |
|---|---|---|
| Validation | 0.2 µs of CPU for a row | 5 million rows/s |
| Hot upserts of a table | Staging takes 1.9 µs of elapsed time for a row, and encoding 0.6. Then the batch waits for its commit | 200,000 rows/s need commits of under 18 ms with 7,168 rows, and 36 ms with 14,336 |
| The log | About 35 bytes for a row, and one quota for each put | 1 million rows/s need puts of under 7 ms with 256 KiB, and 30 ms with 1 MiB |

## Changes

| Change | Evidence |
|---|---|
| On a busy owner, its next put confirms the head. Reading the next slots downloaded the owner's own entries | At 10x, reads of records fell from 12% of a storage node's CPU to 2%. The wait is up to two puts, and was not shown to be shorter |
| Another thread validates the queued commits during the put | The median validation on the loop was 0.50 ms at 4x before, and 0.14 ms at 10x after |
| The only group that has written inline rows for 10 s gets four times its byte quota | At 16x, slow puts had shrunk the quota: a batch had 13 commits and took 10 ms, but a commit waited 62 ms. Afterwards a batch had 46. That run's synced writes took 10 ms instead of 2.2 and its throughput was 9% lower, so the gain is unproven |
| A batch of point writes may have twice the inline rows | The limit above. Not timed |
| A checkpoint writes up to 32 tail chunks in sequence | Seven at once coincided with upsert batches of 150 to 260 ms. Not timed |
| Bind compares types by reference first, and has no list wrapper or stream for each value. `COPY` unescapes only fields with an escape | About 3% of the ingest node's profile before |

Validation is speculative only as a cache of two pure functions, keyed by the identity of the state and of the commit. The loop still takes every decision,
so a failed put has nothing to undo.

## Capacity

With 2 million loaded rows and 20 dashboard queries a second, and the first two changes, 10x had a p99 of 101 to 150 ms in each 10 s from second 20 to 90.
It was over 3 s in the first 20 s, and again after the node that ran both the dashboards and the MERGE had fallen behind the log; that MERGE failed. A row
cost 6.0 µs on ingest, 1.7 on maintenance and 0.8 on each storage node.

16x failed in both runs of 30 s. The first reached 760,000 rows/s in its last window on 3.8 ingest cores. In the second, a 1 MiB chunk of
an upload took a median of 40 ms, against 6 ms at 1x. We suspect the shared disk.

At 1x of the baseline profile, with all changes and half of the queries, ingest had a p50 of 8.6 ms and a p99 of 24 ms, and the put a median of 3.3 ms.
The other databases' inserts had a p99 of 15 ms. Their counts had 67 ms, on a node that shared one core with both scans.

With 2 cores for each ingest node and 7x offered for a minute, one node completed about 240,000 rows/s and four 350,000, which was all that was offered. The four used
1.2 cores each. Their inserts caught up, but their hot upserts stayed 11 s behind, probably because nodes take turns on those.

## CPU at 1x and when idle

One later profile of the baseline profile, a minute after the start, on 4 cores of a busy machine. It found no single large cost, and nothing was changed.

| At 1x, without the compiler | ms for a commit of 500 rows |
|---|---|
| Sessions of the ingest node; its commit loop | 0.43; 0.17 |
| Each storage node: its write loop; its mirror; the network and reads | 0.12; 0.06; 0.05 |

The compiler still took 0.47 ms on the ingest node. The p99 was 20 ms, and that of the put between 5 and 7.

An idle default cluster of ten processes used 0.45 cores in its first two minutes, and the compiler up to 0.2 more. The threads for heartbeats, leases and their
storage requests took about 0.26. The timers of `SessionScheduler` and ZGC, at 100 a second in each node, took 0.03 each. A large gain thus needs fewer
heartbeats, which delays failover, or heartbeats that are not stored.

## Not built

- **Pipelined slots.** A storage node syncs one batch at a time, so they overlap only the network's part of a put. A fence would have to close several slots.
- **An append-only log file.** It could save at most 0.5 ms of a put: the difference between a node's write and a bare sync.
