# Equal intervals made a correlated NOT IN drop rows

**Found by** a model-run tester of SQL. With `interval '1 month'` in a statement, and `interval '30 days'` in its correlated NOT IN, one outer row's NULL made the
result NULL for the others.

**Cause.** We print the second interval as a volatile expression, so that DuckDB does not merge the two. That happened after `QuantifierLowering` had found the
subquery not volatile, and so left it to [DuckDB's faulty plan](../../duckdb-allow-lists.md#plan-shapes).

**Fix.** [DuckDB 2.0.1](../../duckdb-later-fixes.md) plans it correctly. We first lowered each such subquery to an aggregate, and dropped that once the upgrade alone passed.

**Test.** `PrintedConstantTest.equalIntervalsKeepNullsOfCorrelatedSubqueriesApart`.
