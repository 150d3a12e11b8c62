# Statements of the public suites that differed from PostgreSQL

**Found by** `SuiteRunner`, whose [earlier results](public-suites.md) left different rows without an explanation, and whose tables
never left the tail. It now flushes after each write on request. We ran PostgreSQL 18.6's and DuckDB 2.0.0's suites that way, on
both executors, and read each failure. There was no XX000 and no crash. sqllogictest was not run again.

## Different rows: 10 statements

| Statements | Why the result is valid |
|---|---|
| 2 of `identity.sql` | Identity values differ by one. A statement that only PostgreSQL runs, such as the refused `OVERRIDING USER VALUE`, advances its sequence despite the rollback |
| 1 of `prepare.sql` | It looks up the database `postgres` |
| 1 of `tsrf.sql` | `DISTINCT ON` without `ORDER BY` may keep any row |
| 4 of `window.sql` | `first_value`, `last_value` and `row_number` among rows that tie in the window's order |
| 1 of `test_correlated_side_effects.test` | A volatile subquery refers to an outer column that is constant. PostgreSQL runs it once, and Wharf for each row |
| 1 of `test_icu_timezone_edge_cases.test` | A zone's offset in 1800 depends on [the build of the rules](time-zones.md) |

The skipped serial values of earlier runs did not recur, and their cause is still unknown. Gaps are permitted.

## Accepted, though PostgreSQL fails: 46 statements on the general executor, 48 on the local one

They mix bytewise collations, repeat names of NOT NULL constraints, use `COPY FREEZE` or lenient syntax, or have an error in an
expression that Wharf need not evaluate. They still succeed, since rejecting them would break programs that work. One had no
meaningful result, and is fixed.

## Fixed

| Fault | Cause and fix |
|---|---|
| A frame offset that a subquery makes NULL returned rows | Only constants were checked. The printed offset now raises 22004 |
| An unused scalar subquery raised 21000 | DuckDB keeps its join. `SubqueryLowering` removes it |
| `random() < 0 AND s::int = 1` raised 22P02 locally | Volatile conjuncts were applied last. Later conjuncts that can fail now follow them |
| `'[]'::jsonb #- '{a}'` raised 22P02 | PostgreSQL returns an empty document before it reads the path |
| `NO INHERIT`, `[NOT] ENFORCED` and `NOT NULL column` were syntax errors | They get 0A000 |

Their cost was not measured. `expression_forms.sql` of `DifferentialTest` has the cases.

## Still open

The general executor evaluates a correlated subquery for all rows, also in a branch of `COALESCE` that they do not take, so it can
raise an error where PostgreSQL answers. Some syntax that Wharf lacks, such as `COLLATION FOR`, gets 42601 instead of 0A000.
