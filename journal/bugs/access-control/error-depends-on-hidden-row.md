# Whether a query fails depends on a hidden row

**Found by** a model-run review of the documents. A model-run tester of the first fix found its gaps and its slow plans.

**Symptom.** If a view's own condition fails on a row, a reader's `WHERE id = 1` decides whether that row is reached, and so tells its key. The message has no value. Separately, on a view with a join, a condition that
concatenates 40 copies of an 8 MiB parameter only where `number = 'secret'` ended in an out-of-memory error for a hidden row, after eight minutes.

An ordinary policy leaked too, on the general executor: after `SET app.tenant = 'x'`, `tenant = current_setting('app.tenant')::int` failed only if the reader's condition matched some row.

**Cause.** Conditions that cannot fail pass the security barrier. `||` and `CASE` count as such, whatever the size of their result.

**Fix.** `BarrierFences` puts `count(*) OVER ()` below a barrier, so that its whole input is computed first. Sessions still share plans: `FencingExecutor` chooses the fenced form for each execution, and only for a role
that may not read the hidden rows. Treating a failing row as hidden was rejected, since it would silently omit rows.

- `BarrierAnalysis` fences a barrier unless every call, cast, table function, aggregate and scalar subquery on its columns is known not to fail. Common functions that cannot fail, such as the containment of arrays and ranges, got the rule `LEAKPROOF`.
- The parts that read no row, including uncorrelated subqueries, are evaluated first, under their constant guards in `CASE`, `AND`, `OR` and `COALESCE`. If one fails, all barriers are fenced.
- If `ComputedValueSizes` estimates that a condition builds a value of over 16 KiB, all barriers are fenced. If the value comes from two relations, those with a join or a subquery are. `BarrierSearches` copies comparisons with literals and parameters below these fences.

**Failed attempt.** The first fix fenced a list of operations: conversions, division and integer or float arithmetic. JSON casts, table functions, `substring`, `LIKE`, `make_date`, numeric overflow and regular expressions still identified a hidden row.
It also made key lookups scan, 100 ms instead of 1 ms on 600,000 rows, if `CASE` or `AND` guarded the cast of a setting, or if the reader's string expression read two relations.

**Limit.** Operations that fail only `AT_RANGE_LIMITS` get no fence, since each comparison of a `date` or `timestamp` with `now()` has one. A date after the year 294276 or a timestamp near it can still identify its row.
So can any row if a literal unit or time zone is invalid, which makes the view or policy fail for everyone.

**Cost.** A fenced key lookup is a scan: 0.7 s instead of 1 ms on 2 million rows. It also fails where PostgreSQL's lookup skips the failing row. A function without a failure rule causes a fence even if it cannot fail.
A policy that casts a setting costs one further query for each statement, and an uncorrelated subquery that can fail runs twice.

**Test.** `ViewErrorTest` for the errors, and `PolicySearchTest` for the searches. `QueryKnownIssuesTest.errorOfAViewsDateAtTheEndOfItsRangeDoesNotDependOnTheReadersCondition` shows the limit, and is expected to fail.

**Still open.** A model-run tester of the fixes showed three more: `extract` or `date_part` of an infinite date, a `sum` of `numeric(38, 0)` that overflows on the general executor, and a window's `RANGE` offset that overflows.
`BarrierAnalysis` counts all three as unable to fail. No fix was tried. `UserObjectKnownIssuesTest` is expected to fail for the first two.
