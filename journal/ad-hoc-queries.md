# Ad-hoc queries on one node

## Problem

TPC-DS at scale 1 took twice the time of the DuckDB that Wharf embeds.

## Settings

CPU seconds of freshly started workers for 14 of the queries, on four cores of a busy machine, one run each.

| Change | Seconds | Kept |
|---|---|---|
| None | 10.6 | |
| Planning once, by passing the SQL as a parameter of `query()` | 10.4 | No. On 13 short queries it gained 4% and 1% |
| The operator cache | 10.6 | No |
| The page index, and DuckDB's default prefetch gap | 10.7 | No |
| `join_filter_pushdown` | 8.2 | No: it is [unsound](bugs/queries/distinct-on-join-filter.md), and a rule cannot be enabled for one query |
| All rules, and the operator cache | 8.8 | No |

## Key ranges

`JoinKeyRanges` runs `min` and `max` on the small, filtered side of an inner join, and adds the range to the join's conditions. File pruning and DuckDB's row group
statistics then use it. It does so only if the bounds of the large table's files show that it is clustered by that key, since it
costs a query. Q37 went from 340 to 220 ms of CPU time, Q82 from 410 to 200, and Q15 from 320 to 80. Unlike DuckDB's rule, it does not filter by a set of scattered keys.

## Idle cores

A query on under 2 million rows had one thread. The heavy lane has all cores, but starves when they are busy, and the node cannot tell that from the machine's
load, because groups are pinned to cores. So `LaneRace` starts the query in both lanes. The loser's work is wasted, but the heavy lane takes only idle time.
A cancelled query needs some CPU time to end, so races pause for longer after each consecutive loss of the heavy lane.

## Result

`bench tpcds` at scale 1, on 8 cores of a quiet machine, gave 13.9 s for e493ee98 against 6.4 s for DuckDB in one run, with equal answers. The runs with these changes exceeded
the time that was allowed for them, start-up and loading included, as did two of e493ee98. So the gain of `LaneRace`, and the new ratio, are not measured.

## Join filters

The verdict above on `join_filter_pushdown` dated from DuckDB 2.0.0. In the source of 2.0.1 the rule stops at `DISTINCT ON`, limits, volatile expressions and the nullable side
of a join, and passes a window or an aggregate only by keys of all its partitions or grouping sets. It is enabled again. `join_filters.sql` compares 12 key types and those operators with PostgreSQL.

CPU seconds of the workers for the odd-numbered TPC-DS queries at scale 1, with 8 threads on an overloaded machine. Each query ran once under each setting in turn, so the first
row includes the warm-up and overstates the gain.

| Rules | Seconds | Kept |
|---|---|---|
| The previous list | 36.8 | |
| With `join_filter_pushdown` | 27.5 | Yes |
| And the operator cache | 26.0 | No: it has [a fault in recursive queries](duckdb-later-fixes.md) |
| And `statistics_propagation`, `compressed_materialization`, `common_subexpressions`, `common_aggregate` | 23.7 | No: not reviewed |
| All | 22.5 | No |

## Fixed costs

Neither change is timed by itself.

- `duckdb_fetch_chunk` spins while only other threads have tasks, and mutex calls were 5 to 6% of a worker's samples. The connection now runs the tasks itself until the
  first rows, and sleeps for 50 microseconds when there is none.
- `duckdb_prepare` was 3% of the samples, all on one thread, and its plan was discarded. The SQL is now a parameter of `query()`.

What remains: the callbacks for quotients and deviations were 35% of the samples of a run of Q32 and Q39, and Q66 is still 85 kB of SQL. Reads through the block cache were only 2 to 4%.
