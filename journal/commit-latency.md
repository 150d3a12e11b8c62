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
