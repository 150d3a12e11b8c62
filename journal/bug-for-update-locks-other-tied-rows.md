# FOR UPDATE returned one tied row and locked another

**Found by** a model-run audit of subplans that [run twice](bug-tied-subplan-runs-twice.md). After
`SELECT ... WHERE id IN (SELECT id ... ORDER BY priority LIMIT 1) FOR UPDATE`, another session updated the returned row, and both committed.

**Cause.** The query and its unchanged write are two plans, often on different executors. Only the ties of the outermost `LIMIT` were broken.

**Fix.** If the `FROM` clause is one table and a subquery that is not repeatable selects its rows, the statement runs once. `ReturningRowLock`
passes the row address and the table's columns through the query's plan, which becomes a write whose `RETURNING` rows are the result.

**Failed attempt.** Adding the input columns as sort keys to every operator that chooses among ties. A model-run tester of plans showed that this
changed the row of `preferred UNION ALL fallback LIMIT 1`, raised the errors of a view's unread columns, and made `string_agg` fail with 0A000.
It also could not settle `nth_value` or `any_value(DISTINCT ...)`. It was removed.

**Cost.** Such a result is held on the heap under the limit of `RETURNING` rows instead of streaming. Its write is not split among nodes, and
a catch-up cannot recompute single keys of it.

**Still open.** With a join or a set-returning function, the statement still runs twice; `RowLockKnownIssuesTest` shows the join. A write has one
table and returns one row for each changed row, whereas such a result can repeat a table row or lock several tables.

**Test.** `TiedRowLockTest`.
