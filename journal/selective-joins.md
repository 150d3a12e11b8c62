# Driving joins from their selective side

## Problem

A trial of 206 statements on three new schemas found no wrong answer, but equivalent statements differed by a factor of 100:
`IN` against `EXISTS`, `->>` against `@>`, an inner against a left join to a grouped subquery. In each slow form the local plan
exceeded its row budget, and DuckDB scanned the table.

## Decision

The local planner has no statistics, and a parameter decides which side is selective. So it tries: `BoundedQuery` compiles a part
of the plan by itself and runs it with a fixed budget of 50,000 rows. An index lists its candidates before any row is read, so an
unselective attempt fails early, and the ordinary plan runs. For `EXISTS`, the part is the subquery without its correlation. For a
computed join input, it is the input under `key IN (join keys)`, which the existing pushdown of conditions carries through groups,
windows, unions and views, with its rules for fallible expressions.

Options that were rejected by reasoning, without being built:

| Option | Why not |
|---|---|
| Rewrite every `EXISTS` as `IN` | It moves the cliff to a selective outer table with a large subquery. `IN` had that cliff, and now becomes `EXISTS` there |
| Always push join keys into a grouped input | Ten keys that cover the table would be scanned, where a summary answers the whole input |
| Pass keys in the `Execution` to any scan below | A summary that is built during such a run would store the filtered rows |
| Compile both variants eagerly | Exponential in the nesting depth. A join compiles its lookup on first use |
| `DISTINCT ON` as a lateral search for each key | It needs the list of keys, and 2,020 searches take 22 to 80 ms. A summary of `max(ts)` and one search for all its values take 8 |

## Results

Warm medians in ms of prepared statements through psycopg, with 2 million readings, clicks and lines, 667,000 orders, and a little
ingest. One run of each build on a shared 32-core machine with a load average of up to about 30, so only large ratios mean
anything. Each row depends on one change. PostgreSQL 18 has indexes on the filtered columns and ran literal SQL.

| Change | Statement | Before | After | PostgreSQL |
|---|---|---|---|---|
| Keys of an `EXISTS` narrow the outer scan | Orders of one email; lines of one customer; orders with one product | 69; 68; 44 | 1.1; 4.7; 5.2 | 1.0; 1.8; 3.8 |
| `@>` searches function indexes | Count by coupon; newest 20 | 687; 99 | 2.8; 2.0 | 1.1; 1.6 |
| `=` on jsonb compares a text key | `attrs -> 'coupon' = $1` | 474 | 1.2 | 152, no index |
| Join keys filter a computed input | Left join to a grouped subquery | 26 | 1.5 | 0.7 |
| Single rows are inlined | Bound from a common table | 24 | 2.7 | 2.2 to 7.5 |
| Range join by search | Gap filling, 61 minutes | 35 | 2.2 | 1.7 |
| Search for extreme values | Latest row of 2,000 devices: `DISTINCT ON`; `row_number() = 1` | 63; 177 | 7.6; 18 | 1,375; 1,134 |
| Budget for 5,000 more subquery runs | The same by `LATERAL`; with a second equality; by scalar `max` | 165; 62; 40 | 22; 80; 57 | 18; 32; 22 |
| Local operators | Array of percentiles; `EXCEPT`; full join; `ntile`; numeric `stddev` | 15; 15; 15; 13; 26 | 0.9; 1.1; 1.4; 0.3; 1.1 | 0.3 to 1.1 |
| Local operators | `RANGE` frame; `regr_slope` | 25; 13 | 3.8; 4.1 | 0.6; 2.0 |
| JSON scans use the heavy lane, and `->>` reads bytes (measured together) | Range; `LIKE`; `GROUP BY` on a member | 244; 262; 268 | 44; 40; 34 | 116; 92; 228 |
| JSON scans use the heavy lane | `?`; `NOT @>` | 274; 242 | 67; 49 | 89; 81 |
| A JSON call counts as 400 ns in a local scan's estimate | `@>` that a third of the rows match | 296 | 151; 38 to 140 in a second run | 101 to 143 |

The larger budget for subquery runs gains no latency for two of its three forms: they took 25 to 50 ms in a longer run. It stays
because they now use one core instead of the heavy lane.

## Why a delegated operator costs 10 ms

The guess was a cold JIT compiler or a timed wait. It was neither: 400 runs stayed at 11 to 14 ms. In a CPU profile of the worker, a
third of the samples were in one native call of `executePrepared`, presumably DuckDB's parser and planner, 30% in execution, and 23% in Java
serialization, mostly of class descriptors. Each input relation also costs a round trip to the node. The node's side was not profiled. No single
fix would reach 3 ms, so the frequent operators got local forms instead.
