# Queries that the fast paths had not seen

## Problem

The local executor was built beside one benchmark, with integer keys and 15 query shapes. To learn what it does on other
workloads, I wrote two schemas (payments, and readings of vehicle chargers) and 43 queries in the style of ORMs and BI tools before
I read its code. They are in [unseen-queries.sql](unseen-queries.sql).

## Method

Each fact table had 5 million rows, with skewed merchants. One connection sent each query for 1.5 s with fresh random values, first
as parameters and then as literals. Meanwhile a writer inserted, updated and deleted rows in both systems, and paused while
four answers to each query were compared. PostgreSQL 18 had eight secondary indexes for these queries, 4 GB of buffers, and
no JIT. Both ran on one 8-core virtual machine with busy neighbors. The figures are medians in milliseconds, with parameters, from
one run before and one after. The driver was a scratch program, and is not in the repository.

No answer differed, before or after.

## The first set

13 queries took over 20 ms.

| Query | Before | After | PostgreSQL | Change |
|---|---|---|---|---|
| `lateral_latest` | 349 | 0.43 | 0.34 | Lateral joins |
| `search_or` | 158 | 0.42 | 0.30 | Union of index probes |
| `search_prefix` | 44 | 0.74 | 0.26 | Prefix index |
| `running_total` | 43 | 0.58 | 1.2 | Windows |
| `in_subquery` | 39 | 4.4 | 17 | Aggregates that collect their values |
| `share` | 36 | 1.2 | 4.1 | Windows |
| `histogram` | 35 | 1.8 | 4.1 | Variance |
| `via_dimension` | 34 | 0.84 | 18 | Keys of filtered neighbors narrow the driving table |
| `distinct_on` | 32 | 0.60 | 3.3 | `DISTINCT ON` |
| `orm_count` | 29 | 0.87 | 4.4 | Count an `IN` list's candidates before listing them |
| `gap_fill` | 27 | 0.42 | 0.32 | Short series |
| `percentiles` | 24 | 0.52 | 0.42 | Aggregates that collect their values |
| `row_number` | 24 | 1.7 | 20 | Windows |

Afterwards Wharf was faster on 28 of the 43 with parameters, and on 21 with literals. The other 15 with parameters took under 0.8
ms, except for the very first, `orm_get`, which ran while its files were cold: 11 ms, and 0.2 ms in a later run. Literals add 0.2 to
2 ms, since each text is parsed, bound and planned by code that the JIT compiler has seldom seen. That is the largest gap left.

**Wrong guess: delegation would be enough.** The first plan was to run only the selective part locally, and any other operator on
DuckDB. That works, and remains for rare operators, but `histogram` still took 8 ms, and DuckDB needs some arguments as
constants, so `percentiles` gained nothing. The common operators therefore have local forms, which `LocalExecutorTest` compares with
the general executor.

## The second set

I wrote 18 more after those changes, this time to find holes.

| Query | Before | After | PostgreSQL | Change |
|---|---|---|---|---|
| `json_nest` | 366 | 0.75 | 0.36 | A top-N skips the outer joins that do not affect its order |
| `left_filter` | 47 | 0.42 | 3.4 | An outer join below a strict filter is an inner one |
| `exists_many` | 5.6, p99 145 | 3.4, p99 45 | 11, p99 117 | `EXISTS` on over 200 rows is a join |
| `cte_twice` | 1.9 | 0.43 | 0.92 | A common table computes only the columns that are read |
| `uuid_page` | 54 | 42 | 0.31 | None. It needs an ordered index on bytes |
| `lower` | 116 | 234 | 141, without an index | None. It needs an index on an expression |
| `rollup` | 9.7 | 7.2 | 0.93 | None. It is delegated |
| `keyset` | 10 | 3.0 | 0.14 | None, and not profiled |
| `ntile` | 8.1 | 8.2 | 3.9 | None. It is delegated |

The runs before these changes were shorter and on a busier host, as the unchanged rows show. Wharf was faster than PostgreSQL on the
other nine.
