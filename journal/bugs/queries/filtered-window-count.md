# A filtered count over a window was quadratic

**Found by** a model-run tester of SQL. `count(*) FILTER (WHERE late) OVER (ORDER BY id)` had no answer in 30 s on a million rows.

**Cause.** Judging by the timings, the window form of `count(*)` in DuckDB visits every row of every frame if there is a filter.

**Fix.** It is printed as `count(1)`.

**Cost.** None.

**Test.** `QuadraticPlanTest.countsFilteredRowsOfLargeWindow`.
