# A join above DISTINCT ON matched superseded rows

**Found by** a model-run tester of queries. A view selected the latest event of each shipment with `DISTINCT ON` over a join, and
a DELETE joined it on the status. It removed 240,444 rows instead of 3,000.

**Cause.** DuckDB's rule `join_filter_pushdown` gives the keys of a join's build side to the Parquet scans of its probe side. It
passed them through `DISTINCT ON`, so the scan dropped the latest rows and older ones won. Our generated queries ran on tables
that never reached a Parquet scan of any size.

**Fix.** The rule is disabled. A barrier above `DISTINCT ON` would have fixed only the known shape. `late_materialization` is
disabled too, because it joins a scan back on row numbers, which saves nothing without that filter.

**Cost.** A selective join reads all row groups that its static conditions leave.

**Test.** `DifferentialTest.generatedStatementsOnLargeTablesMatchPostgres` runs seeded statements on a table with several files,
row groups, deleted rows and a tail, on both executors. On the code before the fix it reports this bug and
[the one of top-N](top-n-outer-join.md). Two earlier weightings of its grammar each found only one of the two.

## The other enabled rules

We read these parts of DuckDB 2.0.0's `src/optimizer`, and compared a query for each suspicion with PostgreSQL.

| Rule | Finding |
|---|---|
| `in_clause` | **Wrong.** It copies the operand into one comparison for each item, so `floor(random() * 2) IN (0, 1)` was false for a quarter of the rows. A volatile operand is now evaluated once |
| `filter_pushdown` | **Wrong.** It copies a condition into both inputs of EXCEPT, so `(t EXCEPT t) WHERE random() < 0.5` returned a quarter of `t`. Every EXCEPT now has a barrier. We found no fault at limits, windows, aggregates, DISTINCT, or left, mark and single joins |
| `deliminator` | It replaces outer columns by inner ones, also for `<>`, and accepts semi joins. 15 queries aimed at that were right with the existing `OuterReferences` |
| `expression_rewriter` | We read about half of its 37 rules, and 5,800 generated comparisons of functions with constants had no wrong rows. None removes the `greatest(x)` that hides an expression |
| `cte_filter_pusher` | It pushes the OR of all readers' repeatable conditions, and only if every reader has one |
| `cte_inlining` | It leaves the `MATERIALIZED` tables that we print, and removes unused ones |
| `empty_result_pullup` | It stops at aggregates and at the preserved side of an outer join |
| `build_side_probe_side` | It swaps a join's inputs, kind and comparisons together |
| `grouping_sets` | It derives a set from a superset only for combinable aggregates without DISTINCT or ORDER BY. Empty input and repeated sets were right |
| `join_order` | It reorders inner, left, semi and anti joins under conflict rules, which do not reassociate outer joins. Its exact and greedy enumerators admit a pair only through the same check of those rules, a failed search keeps the original tree, and an outer join that is lost or repeated is an internal error, not a wrong plan. It would lift a filter from directly below a limit, but a SELECT always has a projection between them. 3,900 generated join trees with subqueries were right, and so were 892 of up to 16 tables with conditions that accept NULL |
| `unused_columns` | It keeps all columns of DISTINCT and set operations. It replaces the right key of an inner join by the left, except for floats; a join of equal intervals such as `1 mon` and `30 days` was right |
| `column_lifetime` | It only drops columns after their last use, with the same exceptions |

`subquery_comparisons.sql` of `DifferentialTest` has the two new cases.

DuckDB 2.0.1 fixed `join_filter_pushdown`, and it is [enabled again](../../ad-hoc-queries.md#join-filters).
A model-run tester then found no difference from PostgreSQL in 9,041 generated joins. Three upstream reports were checked against the bundled build, whose source id is 8d78114e90:

| Report | Result |
|---|---|
| [A parallel Bloom filter undercounts](https://github.com/duckdb/duckdb/issues/22075) | Its fix, commit 5909259229a, is an ancestor of that id |
| [A spilled join drops rows](https://github.com/duckdb/duckdb/pull/25909) | Its query had the right count with limits of 20, 25 and 40 MB, and with a forced external join |
| A join on `k::int::bigint` skips an out-of-range row instead of failing | It does so on DuckDB's own tables. That row has no value to match, so only the error is lost. PostgreSQL too leaves it to the plan whether such a row is evaluated |

So the rule stays on.
