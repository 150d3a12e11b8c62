# set_config was skipped or reordered

**Found by** a model-run tester who varied earlier bugs. A model-run tester of clients found the NULL arguments, and a comparison with PostgreSQL the other rows.

| Symptom | Cause | Fix |
|---|---|---|
| `set_config` in a subquery's column that nothing reads had no effect | DuckDB removes such a column, and the local executor removed such a scalar subquery | `SideEffectColumns` adds a filter that reads it. This also covers `pg_sleep`, `pg_cancel_backend` and `pg_terminate_backend` |
| It also ran for rows after a `LIMIT` | A projection computes a whole batch | Without `OFFSET`, the limit applies first |
| `current_setting` returned the old value after a `set_config` of the same statement | It is stable, so it was evaluated before the query started | `SettingCalls` makes it volatile if the names may be equal |
| With several rows, it returned the last row's value, on both executors | Each call runs for a batch before the next | The calls of one select list become one call for each row |
| A large query read a value that it set only later | The abandoned local run had already set it | `SettingReplay` hides that from the next run |
| `set_config(name, NULL, false)` kept the value | It was declared strict | It resets the setting. Of the other scalar functions, only `array_to_string` differs from `pg_proc.proisstrict`, and it tests for NULL itself |

**Failed attempt.** Marking `current_setting` volatile under its own name had no effect, because the printer resolves a function again by name.
Marking it inside scalar subqueries moved queries that the local executor answered correctly to DuckDB, which runs the subquery first.

**Limit.** A subquery expression can miss a change of the enclosing query. Calls in different clauses or query levels, or in a column with a subquery or `ANY`, are ordered by batch and not by row.
The calls of a select list run before its `ORDER BY`, and after it in PostgreSQL, so another row's value remains. No fix for that was attempted.

**Cost.** A `current_setting` that the statement may change is called for each row, and selects no index or file.

**Tests.** `setting_calls.sql` of `DifferentialTest`. `QueryKnownIssuesTest.subqueryReadsSettingThatOuterQueryChanges` and `changesSettingAfterSort` are expected to fail.

**Later.** `RowByRowQuery` replaced `SettingCalls` and `SettingReplay`, and removed that limit. The nodes that change a setting, or read one between its changes, pass on one row at a time,
and all other subplans run as ordinary queries with the current row as parameters. A subquery in `FROM` that sets a value therefore runs first, and a `current_setting` above it is a constant again.
A row-by-row mode of the local executor was rejected, because its budget would pass a large statement to DuckDB, and so restore the wrong order. The cost is that such rows are collected in the heap.
