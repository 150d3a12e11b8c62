# A LIKE with many wildcards occupied a query worker

**Found by** a model-run tester of the fix for regular expressions: a pattern with many `%` and one `_` did not finish on the
general executor.

**Cause.** For such a pattern DuckDB tries every position for each `%`, which takes exponential time and cannot be interrupted.

**Fix.** Patterns with two `%` before their end use the Java matcher, which is at most quadratic and cancellable. Constant,
case-sensitive patterns without `_` stay in DuckDB.

**Cost.** Such patterns cost a call into Java for each batch; not measured.

**Test.** `ExpressionLimitsTest.matchesManyWildcardsWithoutBacktracking`.
