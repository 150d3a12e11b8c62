# DuckDB's fixes after version 2.0.0

**Problem.** Testers found wrong answers and worker restarts in Wharf by reading DuckDB's later commits. Version 2.0.1 has 1,096 more of them. One ends
a livelock of window aggregates at the memory limit (5189a9c4681), for which we know no workaround.

**Decision.** Wharf bundles 2.0.1. We compared its settings and optimizer rules with those of 2.0.0.

| Change | Effect here |
|---|---|
| The rule `self_join_aggregate` | Not on [the allow-list](duckdb-allow-lists.md) |
| `cte_filter_pusher` also pushes joins | Only into the tables of `delim_join_as_cte`, which is off |
| Join filters reach more operators | The rule stays off, and `top_n` still traces only columns and casts |
| Scans read Parquet's page index | `parquet_use_page_index` is off, so they read what they did before. Writing one is off by default |
| `in_clause` hashes only a list that all rows evaluate | We missed this, and a model-run tester of the fixes found `a OR b IN (...)` quadratic. Over 100 items there are now searched in Java [where that is safe](bugs/memory-and-overload/large-arrays-exhaust-worker.md) (`QuadraticPlanTest.searchesLongListAfterOr`) |
| New cardinality estimates | Join orders can differ |

The operator cache stays off. That also avoids 1351c3ae4b1, a fault of the join states that recursive queries reuse only with it.

**Fixes that no release has.** We filtered the subjects of the commits up to cab8beba775 by path and keyword, read about 60 commits, and compared about 60
statements with PostgreSQL. Two faults reached Wharf: [grouping by a CASE](bugs/queries/grouping-by-case-crashes.md) and
[COALESCE of a constant column](bugs/queries/coalesce-of-constant-column.md).

`SuiteRunner` also ran 1,351 test files that DuckDB has added or changed since 2.0.0, on flushed tables. On the general executor, 9,540 statements had equal
results, and none got XX000 or ended a worker. Five had other rows: a float sum, an unordered DISTINCT ON, two repeated `random()` conditions that
PostgreSQL merges, and a time zone's offset in 1800. Most of the 102 that only Wharf rejected exceed its numeric or timestamp range.
