# Valid calls of SQL functions are refused

**Found by** model-run testers of clients and of schema objects.

**Symptom.** `GROUP BY f(x)` is 42803, and `DISTINCT ... ORDER BY f(x)` is 42P10, if `f` reads a table. An aggregate of only a parameter is 42803 if the argument is a column. An `IMMUTABLE` function that calls `to_char` is 42P17 in a generated column.

**Cause.** Each call is replaced by its body. Two calls get different symbols, the aggregate is assigned to the calling query, and the body is tested instead of the declared volatility.

**Fix.** None yet. No change was tried.

**Test.** `matchesTwoCallsOfFunctionThatReadsTable`, `functionAggregatesOnlyItsParameter`, `generatedColumnAcceptsDeclaredVolatility` in `SchemaKnownIssuesTest`, expected to fail.
