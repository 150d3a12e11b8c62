# FOR UPDATE returned one tied row and locked another

**Found by** a model-run audit of subplans that [run twice](bug-tied-subplan-runs-twice.md). After
`SELECT ... WHERE id IN (SELECT id ... ORDER BY priority LIMIT 1) FOR UPDATE`, another session updated the returned row, and both committed.

**Cause.** The query and its unchanged write are two plans, often on different executors. Only the ties of the outermost `LIMIT` were broken.

**Fix.** `TieBreakers` adds the input columns as sort keys to each limit, `DISTINCT ON`, window and aggregate of both plans that chooses among ties.

**Cost.** In such a statement, a subquery with `LIMIT` and no `ORDER BY` reads all its rows, and the columns of a tied subquery are computed even if nothing reads them.

**Still open.** Sort keys cannot settle every choice. They would change the peers in the `RANGE` or `GROUPS` frame of `nth_value`,
`last_value` or `array_agg`; `RowLockKnownIssuesTest` shows that case. They also leave out ties that differ only in JSON or arrays, an
unsorted `LIMIT` over a set-returning function or beside a sorted or recursive common table, and the last digits of float sums. A complete fix
would write the keys that the query returns. That reverses the order of the two plans, and was not attempted.

**Test.** `TiedRowLockTest`.
