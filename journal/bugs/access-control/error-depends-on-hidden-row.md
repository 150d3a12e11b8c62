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

**Second fix.** A model-run tester of the fixes found operations that counted as safe: those that fail `AT_RANGE_LIMITS`, such as `extract` of an infinite date or an invalid literal unit, a `sum` of `numeric(38)`,
and a `RANGE` offset. A model-run developer then compared lookups of extreme hidden rows in about 200 views, and found more: a negative `LIMIT`, an aggregate of an inner view or a `WITH` table, and columns that `ColumnDeferral` does not move above a join.

- Only the mode `NEVER` counts as safe. Every kind of plan node is classified, a sum is safe up to 24 digits, and a frame only with constant counts of rows.
- The analysis enters nested barriers and common tables. A column below a removal counts as a condition unless it is deferred.
- A fence for every date operation would make each policy with `due > now()` scan. So `DateRangeChecks` traces the operand to table columns. Each execution evaluates the operation at 1000 BC and at the year 99999,
  and searches those columns for a value outside that range. The fences apply if that fails or finds one, or if the operand cannot be traced. Neither check depends on the reader's conditions.

**Third fix.** A model-run tester of the second fix found three regressions.

- The fence computed all output columns for all visible rows, so a key lookup in a nested view failed on another row. Columns with a subquery or a date operation caused a fence although no removal needed them.
  `BarrierFences.hoistColumns` now moves each column that is not leakproof above a barrier that may need a fence, and repeats the analysis on the rest. Only a role with hidden rows runs that plan.
- A file with `infinity` is never pruned, so each search for outliers read the column. The search is now a count, which gets a summary. It excludes infinity with `<>`, because a second bound left the count without a summary.
- `DateRangeChecks.traceValue` took exponential time on nested branches. It now traces each operation once, and chooses the fence after 500.

**Fourth fix.** A model-run tester of the third fix found more lookups that 6df2cec6 answers, and that failed on another row. Each rewrite yields an equivalent view, on which the analysis runs again.

- A subquery column of a `UNION ALL` branch stayed below the fence. Hoisting now moves it. In any query, a deferred subquery that no one reads is dropped from the branches.
- A subquery column was not hoisted if any join had it as a key, even the reader's. Only the joins below the barrier count now.
- `GroupFilters` moves a leakproof filter on grouping or partition keys below the fallible aggregate, if no fence then remains. It passes no barrier that hides rows: anyone can create the outer view, and its condition would select a row below that fence.

About 5,000 generated lookups, on both executors, gave no new error, no changed answer, and no outcome that told a hidden key from a missing one.

**Open.** A hidden group can still decide the error of a fallible aggregate, such as `sum(amount / quantity)`, or of a column below `DISTINCT`, `UNION` or a window: if the outer view joins it, filters on more than its keys, or if the inner view removes rows itself.
Such a view keeps its fence, so a lookup scans, and fails on another visible group. Hoisting moves only the expressions above the aggregate. Running the unfenced plan after an error of the fenced one would identify the hidden group again.
`QueryKnownIssuesTest.lookupInAJoiningViewSkipsTheAggregatesOfOtherGroups` is expected to fail.
The lookup succeeds if the role has `SELECT` on every table and inner view that the view reads. A grant on the tables alone does not suffice.

- A lookup also fails on another row if the view groups a subquery column of a `UNION ALL` view that it filters. The cause was not examined.
  `PlannerKnownIssuesTest.lookupInAGroupingViewOverUnionAllSkipsTheSubqueriesOfOtherRows` is expected to fail.
- An unused subquery column of a `UNION ALL` branch is still computed if its only error is that of several rows, so `count(*)` is 21000, for every role and with either executor.
  `PlannerKnownIssuesTest.countSkipsAnUnusedSubqueryColumnOfUnionAll` is expected to fail.
- A subquery column that reads a `WITH` table must stay in that table's scope, so it is computed before the enclosing query removes rows. On the general executor, that affects every role, below a join or a condition that is not leakproof.
  Moving the `WITH` above its consumer was not tried. `QueryKnownIssuesTest.subqueryColumnOverACommonTableSkipsRemovedRows` is expected to fail.
- The tester reported that a `LATERAL` lookup in a `security_barrier` view with a volatile condition, over a table with a policy, computes a fallible column for another visible row. Its statement was not kept.
  Over 20 forms of the lookup, with 4 policies and 6 conditions, did not show that on b697452f or after the fourth fix, so it has no test.

**Limit.** A column of over 2,000 inlined nodes causes a fence: see `oversized-column-reveals-hidden-row.md`. Exhaustion of memory or time is not classified.

**Cost.** A fenced key lookup is a scan: 0.7 s instead of 1 ms on 2 million rows. It also fails where PostgreSQL's lookup skips the failing row. A function without a failure rule causes a fence even if it cannot fail.
A policy that casts a setting costs one further query for each statement, and an uncorrelated subquery that can fail runs twice.
A date operation costs two searches for each column and statement. On 2 million rows, a view with two such columns answered a warm key lookup in 1.5 to 7 ms, and before in 1.5 to 5 ms, on a busy machine; the first lookup took 0.9 s instead of 0.2 s, since it loads the columns.
A view is fenced if it joins an inner view with a fallible aggregate, or filters it on more than its keys, even if the reader omits that column.

**Test.** `ViewErrorTest` and `ExtremeHiddenRowTest` for the errors, and `PolicySearchTest` and `NestedViewLookupTest` for the searches. `TotalFunctionTest` runs every leakproof call and cast on the extreme values of its types, and shows that the date operations fail only at the ends of their range.
