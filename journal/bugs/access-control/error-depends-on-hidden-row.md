# Whether a query fails depends on a hidden row

**Found by** a model-run review of the documents.

**Symptom.** If a view's own condition fails on a row, a reader's `WHERE id = 1` decides whether that row is reached, and so tells its key. The message has no value. Separately, on a view with a join, a condition that
concatenates 40 copies of an 8 MiB parameter only where `number = 'secret'` ended in an out-of-memory error for a hidden row, after eight minutes.

An ordinary policy leaked too, on the general executor: after `SET app.tenant = 'x'`, `tenant = current_setting('app.tenant')::int` failed only if the reader's condition matched some row.

**Cause.** Conditions that cannot fail pass the security barrier. `||` and `CASE` count as such, whatever the size of their result.

**Fix.** `BarrierFences` puts `count(*) OVER ()` below a barrier, so that its whole input is computed first. Sessions still share plans: `FencingExecutor` chooses the fenced form for each execution, and only for a role
that may not read the hidden rows. It fences a barrier whose conditions convert, divide or can overflow on a column. It fences all if a constant of such a condition fails in this execution, or if
`ComputedValueSizes` estimates that a condition builds a value of over 16 KiB, or one from two relations. Treating a failing row as hidden was rejected, since it would silently omit rows.

**Limit.** Functions that are only presumed fallible get no fence, since most policies call one: a regular expression or a time zone from a column, date arithmetic, or the second row of a scalar subquery can still identify a hidden row.

**Cost.** A fenced key lookup is a scan: 0.7 s instead of 1 ms on 2 million rows. It also fails where PostgreSQL's lookup skips the failing row. A policy that casts a setting costs one further local query for each statement.

**Test.** `errorDoesNotDependOnTheReadersCondition` and `buildsNoLargeValueFromHiddenRow` in `ViewErrorTest`. `QueryKnownIssuesTest.errorOfAViewsPatternDoesNotDependOnTheReadersCondition` shows the limit, and is expected to fail.
