# Public test suites

## Problem

`SuiteRunner` passed every difference in order and failed on every difference in rows. About 300 of the first kind and 70 of the
second were assumed to be ties, an unordered `LIMIT` or `random()`. It did not compare queries that named `random` or any `pg_`
function. Only 19 of sqllogictest's 622 files had been run.

## Deciding that a difference is valid

| Option | Result |
|---|---|
| A list of accepted statements | Not built. It would also accept a later wrong answer to the same statement |
| Compare the order of the sort keys only | Not built. A key need not be an output column, so this needs a binder |
| Accept any result if PostgreSQL's changes with its input order | Not built alone. One tie would hide a wrong value in any row |
| Remove the `LIMIT`, and append all columns to `ORDER BY`, ascending and then descending | Chosen. A group of ties ends wherever both prefixes hold the same rows, so each row can be checked exactly. It explains all 277 differences of `select3.test` |
| Run the unlimited query with three sets of planner settings and three orders of its tables' rows | Chosen for ties inside a query. The row count and the columns that do not vary must still match |
| Add `OFFSET 0` to every subquery | Chosen for errors that only PostgreSQL raises, since no setting disables its filter pushdown. It must then return exactly Wharf's rows |

The evidence is a sample, so a valid result can still fail: the rows of `VALUES`, `UNION ALL` or a sorted subquery cannot be
reordered, nor can the operands of `OR`. In an `UNSPECIFIED` result, a wrong value in a column that varies is not detected.

## Faults that the assumptions hid

| Fault | Remedy |
|---|---|
| `random() < 0.5 AND random() < 0.5` returned half of the rows, because DuckDB merges equal conditions | Each volatile condition is printed inside a lambda with a unique argument. Doing so only in filters missed `NOT (a OR a)` and select lists |
| `pg_size_pretty` dropped fractions, and wrapped around above 2^63 | Decimal arithmetic |
| Under load, the serial values of a new table started at 16,385 or 20,002 | Incomplete. The light timeout no longer restarts a query after a side effect, but the next run still skipped 2,048 and 8,192 values. The cause is unknown; a lost worker and a lack of memory also restart a query. Sending all such queries to the heavy lane was not built: small inserts would run at idle priority |
| `CASE WHEN 1 = 2 THEN 1 / 0 + 4::real END` raised 22012 on DuckDB | `ConstantFolder` removes unreachable branches |

A wrong guess was that PostgreSQL evaluates every volatile condition. In `WHERE`, it reduces `random() < 0.5 OR random() < 0.5` to
one call, and returns half of the rows. Wharf returns three quarters.

## Results

sqllogictest has 5.7 million records for PostgreSQL, about 8 hours at the measured rate. A sample of all 622 files kept every 40th
query with all other statements, the first 5% of the `delete` and `view` files, and all of `evidence`. On each executor, of 206,702
statements, 204,976 had the same result, 508 the same error, and 1,217 were refused (1,178 of them `CREATE UNIQUE INDEX`). There was no
wrong answer, XX000 or crash. Each executor raised one error in an expression that PostgreSQL discards: the `CASE` above, and, locally,
an overflow in `x` of `x BETWEEN NULL AND y`, which was [fixed later](bugs/queries/between-with-null-bound.md). The slowest query took 1.5 s on a machine with a load of twice its cores.
`select3.test` and `index/between/10/slt_good_0.test` also ran whole, and passed. The second is slow only because it has 10,000 queries.

| Suite, executor | Same result or error | Refused | `TIED_ROWS` | `UNSPECIFIED` | `PLAN_DEPENDENT_ERROR` | `OTHER_ROWS` | `ACCEPTED` |
|---|---|---|---|---|---|---|---|
| PostgreSQL, general | 28,287 | 19,158 | 8 | 21 | 0 | 18 | 28 |
| PostgreSQL, local | 28,286 | 19,156 | 7 | 21 | 0 | 18 | 29 |
| DuckDB, general | 75,193 | 7,429 | 6 | 7 | 9 | 6 | 19 |
| DuckDB, local | 75,205 | 7,424 | 6 | 12 | 9 | 5 | 18 |

Neither has a difference in order or columns, an XX000 or a crash, but the last two columns still fail the run. The different rows
come from the skipped serial values, one zone offset in the year 1800, a sequence that a refused statement advanced, a catalog
query, and ties, float sums and volatile calls for which the runner finds no evidence. The accepted statements are mostly collation
conflicts, lenient syntax, and errors in expressions that Wharf does not need to evaluate.
