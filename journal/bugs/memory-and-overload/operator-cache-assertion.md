# A filter on a CASE above a join ended the query worker

**Found by** a model-run tester of the fixes, from DuckDB's later commits. The query got 58000 at every run.

**Cause.** DuckDB 2.0.0 collects small chunks in a cache, which fails an assertion if a column is a join's dictionary in only
some of them.

**Fix.** `enable_caching_operators` is off. [DuckDB 2.0.1](../../duckdb-later-fixes.md) has a fix.

**Cost.** Operators above a selective filter or join get smaller chunks, and recursive queries do not reuse their executors. It
was not timed.

**Test.** `expression_forms.sql` of `DifferentialTest`.
