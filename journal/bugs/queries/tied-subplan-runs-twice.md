# Two runs of one subplan chose different tied rows

**Found by** a model-run tester of SQL. `EXISTS` over `ORDER BY rating DESC LIMIT 100` matched far fewer than 100 rows, and `IN` over it matched
more or fewer than 100 above a `UNION ALL`. `INSERT` and `UPDATE` stored these results. An audit of both executors then found the
other rows of the table.

**Cause.** A scan and a summary break ties differently and add floats in different orders, and so do two parallel runs in DuckDB.

| Second run | Fix |
|---|---|
| The key hint of `EXISTS` | It requires `Determinism.isRepeatable` |
| A condition that is copied into the branches of a union or across an equality; an uncorrelated part of a correlated subquery | Equal uncorrelated subplans that are not repeatable share the statement's first result |
| A join's key lookups, followed by its whole input | No lookup if keys share a choice (`Determinism.sharesChoice`). Otherwise the first rows of each key are kept |
| `LATERAL` with equal outer values | The first result is kept |
| The branch for the total of a correlated `ROLLUP` | An input that is not repeatable becomes a common table |

Distributed plans already refused limits, windows and `DISTINCT ON`. They now apply `Determinism` to aggregates too, which excludes
`any_value(DISTINCT x)`; we saw no failure there. Key joins and point writes read their source once.

Refusing every key lookup into an input that is not repeatable was rejected: a join to a grouped float sum or to the latest row of each
key would read whole tables.

**Cost.** `EXISTS` over such a subquery no longer narrows the outer scan, and a join input with a tied `LIMIT` inside is computed whole.
On large tables, they then run on the general executor. A unique sort key restores the old plans.
A float sum, a `DISTINCT ON` or a lateral top-1 in such a subquery has the same effect. On a loaded machine with a million rows, a model-run tester
of plans measured 21 to 65 ms instead of 2 to 7 ms. A key lookup has a planner of its own, so it cannot use the shared first result.

**Test.** `TiedSubplanTest` and `SharedSubqueryTest`.
