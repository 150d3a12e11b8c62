# Some filters did not guard a view's computed columns

**Found by** the developer, while following a tester's report on [COALESCE](coalesce-of-constant-column.md). Above a view with `code::int`, `WHERE id % 5 <> 0` got 22P02 for a row
that it excludes, with that row's value in the message. So did `->>`, `extract` and `left`. b6e398dd has the same fault.

**Cause.** `EvaluationBarriers` left the pushdown of an infallible filter to DuckDB, which takes more functions as fallible than we do, and keeps those above a projection.

**Fix.** Wharf moves such a filter below the projections of fallible columns itself. It does not pass a join, a set operation, or a projection with a subquery or a volatile call.

**Cost.** A computed column that the filter reads is evaluated twice, as after DuckDB's own pushdown. It was not timed.

**Test.** `ComputedColumnGuardTest`. `QueryKnownIssuesTest.filterGuardsComputedColumnBelowUnion` is expected to fail.
