# Statements of the public suites that differed from PostgreSQL

**Found by** `SuiteRunner`, whose [earlier results](../../public-suites.md) left different rows without an explanation, and whose tables
never left the tail. It now flushes after each write on request. We ran PostgreSQL 18.6's and DuckDB 2.0.0's suites that way, on
both executors, and read each failure. There was no XX000 and no crash. A second run gave the same counts of different rows. A sample of
2.5% of sqllogictest's queries ran on flushed tables until a time limit, through `evidence` and part of `index` (at least 117
files), without a wrong row.

## Different rows: 10 statements

| Statements | Why the result is valid |
|---|---|
| 2 of `identity.sql` | Identity values differ by one. A statement that only PostgreSQL runs, such as the refused `OVERRIDING USER VALUE`, advances its sequence despite the rollback |
| 1 of `prepare.sql` | It looks up the database `postgres` |
| 1 of `tsrf.sql` | `DISTINCT ON` without `ORDER BY` may keep any row |
| 4 of `window.sql` | `first_value`, `last_value` and `row_number` among rows that tie in the window's order |
| 1 of `test_correlated_side_effects.test` | A volatile subquery refers to an outer column that is constant. PostgreSQL runs it once, and Wharf for each row |
| 1 of `test_icu_timezone_edge_cases.test` | A zone's offset in 1800 depends on [the build of the rules](../../time-zones.md). Amsterdam has +00:19:32, as in Debian's zone files (`ZoneHistoryTest`) |

The skipped serial values of earlier runs did not recur. [One cause](../transactions/serial-values-skipped.md) is fixed.

## Accepted, though PostgreSQL fails: 46 statements on the general executor, 48 on the local one

These are now rejected as in PostgreSQL: an operator called as a function, `current_date()` and the like, a subscript directly after a
call, and chains of operators that are not associative. Stored views, defaults and checks may still use that syntax.

| Still accepted | Why |
|---|---|
| Mixed collations, repeated names of NOT NULL constraints, `array_agg(NULL)`, `ARRAY[1][1]`, `current_catalog()`, `DEFAULT 1 IN (1)` | The released manual lists them. We rejected them briefly, and undid that, because it breaks programs without a gain |
| `COPY FREEZE`, `COPY view TO` | The manual supports them |
| A column `xmin` | Wharf has no system columns, and files with bounding boxes load today |
| A recursive query whose terms differ in scale | Its column has no scale, so no value is rounded |
| An error in an index expression, an unused sort key or the `LIMIT` of no rows; a pattern that is too complex for PostgreSQL | The result does not depend on it |

## Fixed

| Fault | Cause and fix |
|---|---|
| A frame offset that a subquery makes NULL returned rows | Only constants were checked. The printed offset now raises 22004 |
| An unused scalar subquery raised 21000 | DuckDB keeps its join. `SubqueryLowering` removes it |
| `random() < 0 AND s::int = 1` raised 22P02 locally | Volatile conjuncts were applied last. Later conjuncts that can fail now follow them |
| `'[]'::jsonb #- '{a}'` raised 22P02 | PostgreSQL returns an empty document before it reads the path |
| `NO INHERIT`, `[NOT] ENFORCED` and `NOT NULL column` were syntax errors | They get 0A000 |
| About 20 forms of valid syntax, such as `COLLATION FOR` and `GRANT ... ON TYPE`, got 42601 | We listed every statement of the suites for which only Wharf reports 42601. They get 0A000, or run |
| `DEFAULT 'a' COLLATE "C"` gave the collation to the default, not to the column | A column's default ends before `COLLATE` |

Their cost was not measured. `expression_forms.sql` and `syntax_limits.sql` of `DifferentialTest` have the cases.

`merge_action()` inside a subquery of RETURNING got 42601, because only the clause knew the action. The scope now passes it on to subqueries; `edge_values.sql` has the case.
