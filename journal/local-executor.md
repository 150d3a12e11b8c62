# The local executor

## Problem

Dashboards send 2,000 queries a second, and the aim is ten times that. Experiments before the first commit showed that one
DuckDB call per query cannot do it: 8 cores gave 220 queries/s on Parquet and 740 to 1,550 on native tables, and 2,000 busy
clients saw a p99 of 1.4 s. PostgreSQL answers the same selective queries in 1 to 3 ms from B-trees. Upserts have the same
problem: checking 500 keys through DuckDB took 180 ms or more.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Batch requests of one shape into one DuckDB query | 23,600 queries/s at a p99 of 176 ms, with three shapes and no deletes | Throughput comes from waiting. At 2,000 queries/s over 15 shapes a batch holds one query, so latency stays at 3 to 12 ms |
| Convert hot files to DuckDB's format | 3x faster, 1.4 core-seconds for a million rows | Still 3 ms for a key lookup, and no index on customers |
| Partial aggregates in DuckDB tables | 1,717 ms to 6 ms | The fixed cost of a query remains |
| Partial aggregates in Java | 0.04 ms, written by hand for one query | The only one far below PostgreSQL |

Only the last was built, in general form: an interpreter of the plan tree over cached columns. The others were not built in the
product, so their figures are the experiments'.

## Design

- **One semantics for DML.** An upsert is bound as a left join of its rows to the table, whichever executor runs it. The local
  join passes its distinct keys to the scan, which uses the primary key index. There is no separate upsert code.
- **Fall back, do not estimate.** The executor materializes its whole result before it returns a row, so it can give up at any
  point. It counts rows against a budget of 200,000, about 5 ms, plus an eighth of what DuckDB would have to scan. Index
  candidates are counted before they are read, so a hopeless query gives up at once.
- **Columns are lazy.** Rows are positions until a column is read, so a top-N reads its other columns for N rows only.
- **Summaries follow the mask** (since [replaced](window-summaries.md)). A zone's summary stores the deletion mask that it reflects. Masks are paged and share unchanged
  pages, so the difference between two is cheap, in either direction. That serves old snapshots and uncommitted deletes with
  the same code. Counts and exact sums subtract. A minimum, maximum or top-N subtracts unless the deleted row is the extremum,
  and a floating-point sum never does; then the zone is rebuilt from its 32 cached children.
- **Caching starts at the second use of a signature**, and cost limits end at the fourth. Parameters that never recur leave
  nothing behind, and a one-off scan goes to DuckDB, which has all the cores.
- **The column cache is plain LRU by file.** A frequency-based policy would refuse the files that were just warmed, in favor of
  replaced files with a long history. This was reasoned, not measured.

`LocalExecutorTest` runs generated queries on both executors while the tables change, on current, old and uncommitted
snapshots. 12 seeds of 720 comparisons found no difference.

## What the workload showed

- **Wrong guess: zone maps suffice for time ranges.** An upsert copies an old `created_at` into the newest segment, so about
  half of its zones span from the old rows to now, and a window in between overlaps them all. The range index, with equi-depth
  buckets from a sample, is built only for segments whose zones overlap like that. It was added before the first full run, so it
  has no figure of its own.
- **Wrong guess: eight cold requests mean scattered lookups.** Ten upserts that missed the same file at once made the ingest node
  decode the whole table. Now only requests that start a new load count.
- **Warming was the largest background cost**: 15% of the ingest node's CPU and 13% of the dashboards node's at 4x load. Each row
  was decoded three times, in files of 65,000, 260,000 and 1 million rows. Flushing four chunks at a time removed one level,
  and brought the shares to 8% and 9%. Warming also moved to idle priority.

## Roofline

At 2,000 queries/s on 100 million rows, the dashboards node spends about 200 µs of CPU on a query, with cold processor caches
and the profiler on: 115 µs in the executor, and 55 µs in socket calls and thread wake-ups. The floor is the socket's share plus
about 1,000 rows at 20 ns. Of the executor's time, 17% goes to checking the statistics of 100 files one by one, which an
interval index would remove.

The cache then took about 50 bytes of heap for each row, which was the design's main limit: see [the column cache](column-cache.md).
Queries on other schemas are in [unseen queries](unseen-queries.md).

### A second pass over the CPU time

In a profile at 2x load, the executor has 44% of the dashboards node's CPU time, socket calls 9%, the collector 11%, warming 8%
and the JIT compiler 8%. No single method of the executor exceeds 5%. The floor is about 55 µs of socket calls and wake-ups, plus
one cache miss for each column of each row: the mix reads about 500 rows a query, of 3 columns, at 100 to 200 ns a miss with
perhaps five in flight, or 30 to 60 µs. An idle 32-core machine measured 260 µs a query at 8x before this pass, so the node is at
about 2.5 times its floor.

| Change | Result |
|---|---|
| Gather and range loops without virtual calls, segments by run instead of by row, word-wise equality of short text, lazy tie-breaking keys | Not measured one by one. Three alternating runs against 72a5b8e, which includes all other changes since, gave 366, 459 and 555 µs a query against 405, 540 and 575 |
| Leaves of 256 rows with a fan-out of 16 | Halved the rows that recent windows read, and gained no time: fixed costs for each zone dominate. Dropped |
| Default trap limits (see [heap growth](heap-growth.md)) | 7 to 30% less executor time for each shape, in one run on a busy machine. Not adopted, since they bring back the stall at a MERGE |

Those three runs were `bench mixed` on 5 million rows at 2x, with the cluster and the client on one saturated 8-core virtual
machine. **Their open-loop p99 got worse**: 1.1, 2.9 and 6.1 s against 0.20, 0.52 and 0.13 s. The cause is not found. Thread dumps showed hundreds of
queries that waited for a file to download or for its columns, so files probably commit before they are warm, and once 96 queries
blocked on the file cache's monitor. My guess was priority inversion with the idle-priority warming threads, but neither remedy
helped: warming without the structure's lock gave p99s of 4.4 and 5.3 s, and warming at normal priority 5.4 and 0.95 s. Neither was kept.

A further pair of runs, with 500 connections on 8 cores of another machine, overloaded both versions: the dashboard p99 after the
MERGE was 7.1 s with the old code and 8.8 s with the new, and ingest had a backlog of over 20 s in both. It neither confirms nor
refutes the regression.
