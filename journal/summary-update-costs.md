# The cost of keeping summaries current

## Problem

In the realistic profile of `bench mixed` at 1x, `recent_top_customers` had a p99 of 877 ms from the start of the MERGE. At 4x, the
dashboard node did not recover from the MERGE. Profiles and the code showed five causes:

1. Each changed row looked up its customer in the key index, and hashed the name twice. The summary was then copied up to four times.
2. A query waited once for another's difference, and then applied its own. N queries that had waited for a time T each read about T/2
   of ingest, which delayed the next ones further.
3. The preparation of a bulk commit held the lock of differences, and ran on one thread: 1.2 s of a MERGE of 3 s.
4. The cost of a rebuild was that of the first build. After a window had grown, the MERGE's difference seemed more expensive than a scan of it.
5. A scan earned credit only when it ended, so on a cold node every query that arrived meanwhile scanned too.

## Options for joins

These were compared by estimates. Only the last was built.

| Option | Why not |
|---|---|
| Always aggregate by join key, and join the groups for each query | 100,000 lookups for each query |
| The same, with a cached mapping of groups | 200,000 customers in 5 regions cost 200,000 additions for each query, so it needs a choice between two summaries |
| Update one summary in place under a lock | A thread that yields would block all readers, and old snapshots would move it back and forth |
| Memoize join key to an id of the joined values, and group by that id (`JoinCache`) | |

A change of a read column empties the memo, and misses refill it. It has not been measured with such changes.

For the backlog, passing the lock from waiter to waiter would put a scheduling delay between any two queries. So one platform thread
answers the waiters in the order of their snapshots (`UpdateQueue`). Large scans return to the query's own thread, where they can be cancelled.

## Measurements

Four 8-core virtual machines: dashboards; ingest; storage and the other groups; the client. The options were
`--rows 8000000 --scans 0 --other-databases 1 --before-seconds 60`, and a profiler was attached. Each line is one run. Each build also had other changes
to scans, so **the differences are not the gains of these changes alone**. From the third line on, the heap was touched at the start, because
the second run stalled while it grew. No answer was wrong.

| At 4x | Dashboard p99 before; during; after the MERGE, ms | MERGE, s | Cores of the node before the MERGE | Of those, summaries |
|---|---|---|---|---|
| Before | Stopped without a report | 16 | 3.7 to 4.9 | 1.5 to 1.6 |
| Memoized joins, one copy for each query | 403; 33,030; 29,884 | 5.5 | 5.7 to 6.1 | 1.2 to 1.4 |
| And causes 2, 5 and the lock of 3 | 131; 840; 4,162 | 4.7 | 5.0 to 5.4 | 1.1 to 1.3 |
| And 16 instead of 40 bytes for each group, indexed differences, parallel preparation | 32; 430; 659 | 4.3 | 4.4 to 4.8 | 0.8 to 1.1 |
| And cause 4 | 18; 69; 172 | 2.3 | 4.2 to 4.5 | 0.9 to 1.2 |
| The same, on a later build | 21; 25; 113 | 2.7 | 4.2 to 5.0 | 1.1 to 1.2 |
| And shared plan statistics | 17; 20; 40 | 2.1 | 4.1 to 4.3 | 1.0 |

At 6x, without the last change, the p99 was **262; 631; 913 ms**, and summaries took 1.2 to 1.5 cores.

| At 1x | Before | After cause 4 |
|---|---|---|
| `recent_top_customers` from the start of the MERGE: p50; p99, ms | 12.3; 877 | 4.3; 12.3 |
| Mix p99 during; after the MERGE, ms | 28.8; 11.5 | 5.8; 6.5 |
| Bursts: p50; p99, ms | 111; 745 | 61; 156 |
| Closed loop: queries/s; p99, ms | 17,187; 205 | 26,241; 114 |
| MERGE, s | 3.7 | 2.0 |

## Single queries that took seconds

With a p99 of 20 ms, a few queries still took 4 to 19 s. The first guesses were rebuilds and evicted columns, but a log of all large scans
and fallbacks showed none that explained them. Each prepared plan had its own `QueryStatistics`. A session whose first run had found cold
columns sent its next ten runs to DuckDB, minutes after the summary was built. Equal plans now share their statistics, and the maximum at 4x
fell from 3,785 to 198 ms.

## Distance from the roofline

At 4x, about 240,000 rows a second enter or leave the table. The costs come from the profile of the run after cause 4. The rooflines are estimates.

| Work | Cores at 4x | Cost | Roofline |
|---|---|---|---|
| Top 10 of 100,000 groups, 80 queries/s | 0.18 | 2.2 ms a query, for 5,000 rows, one copy and the selection | 0.4 ms: 3 MB of memory traffic and 5,000 cache misses |
| Adding changed rows to three table-wide aggregates and the customers' | 0.18 | About 250 ns for each row and table-wide summary, a third of it `->>` | 20 ns |
| Finding and filtering differences, mostly for single customers | 0.3 | Grows with the ingest rate times the number of summaries | One pass for all summaries: 0.01 cores |
| Direct scans for the other customers | 1.5 | 0.4 ms a query | |

Scaled linearly, summaries would take 5 to 6 cores at 20x, against a budget of 2.5. That load was not run. The next step would be to
share one difference, partitioned by the equality column, among the summaries of all values.

## 6x on 20 million rows

One run of 830e9cfb on four other machines of the same size, with `--rows 20000000` and a profiler attached. **It failed before the MERGE.**
The dashboard p99 was 12.5; 14.8; 19.9 s before, during and after it, and 116,477 requests failed; the reported cause was the drain timeout. None of 1,211,853
checked answers was wrong. The node used 6.3 cores. The use of the other 1.7, which also serve the network tunnel, was not measured.

| Work | Share of the node's samples in three profiles of 15 s, the last with the MERGE |
|---|---|
| Direct scans of queries that could have a summary | 29 to 30% |
| Of those, selecting files and searching their indexes | 12 to 13% |
| Summary updates | 25 to 31% |
| Of those, finding and narrowing differences | 8 to 11% |

In the last profile, `PagedMask.subtractMask` had the most samples of any method, 4%. No change was tried. Sharing the search for differences would
save about a tenth of the node. Admitting more summaries before that would add one difference for each of them.

## A single query built a summary

A large scan was counted when it was announced, and again when it exceeded its budget. Two counts admit a summary, so every ad-hoc scan built one, and a MERGE waited
its whole announcement timeout while `science` and `dev` prepared them all. Thread dumps during the MERGE showed it. Counting once cut the MERGE at 1x from
4.06, 4.07 and 3.86 s to 1.05, 1.12 and 1.02 s, in alternating runs on 24 cores.
