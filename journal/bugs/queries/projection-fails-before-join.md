# A subquery's column failed on rows that a join removes

**Found by** a model-run tester of transactions, as a lead, and then by a comparison with PostgreSQL.

**Symptoms.** A view computed `content::int`, and a join or a `WHERE` above it kept only the numeric rows. PostgreSQL and the local executor answered. The general executor gave 22P02, so the query began to fail as its tables grew.

**Cause.** DuckDB evaluates a subquery's projection below the join. PostgreSQL merges the subquery into the outer query.

**Options.** Always moving such columns up would compute a dimension's conversion once for each fact row, and change plans that work. So `LateProjectionQuery` uses that plan only after a data exception.

A model-run tester of the fix found the same error above a filter, in subquery expressions and with `LATERAL`, and that it could show a value that an outer view hides. The rewrite covers those too.

The second run also moves columns above `UNION ALL`, the nullable side of an outer join and the scans of a `WITH` query. Where a sort, a grouping, a `UNION` or a lateral subquery
reads the column, `GuardPushdown` applies the conditions that cannot fail below it. A data exception of the local executor leads to the same runs.

**Failed attempts.** A query that has produced a batch cannot run again. Skipping the returned rows in a second run was rejected, since the order of a parallel join varies.

Computing the columns of a streamed result late in every first run avoided the error. It was undone, since a model-run tester of plans measured these times on a loaded machine:

| Query | Early | Late |
|---|---|---|
| A million rows joined with 200 that compute `(document::jsonb ->> 'k7')::int` of 1 kB | 183 ms | 5,007 ms |
| The same with a cast of a regular expression's match | 89 ms | 2,887 ms |
| A filter or join above a `UNION ALL` of 12 branches with 12 casts | 45 ms | 262 ms |
| The same with 60 branches | 259 ms | Over 6 s |

A union grows quadratically, since each branch gets a NULL for each operand of the others. So the second run crosses a union only if its columns times the square of its branches are at most 2,000.

**Limit.** The error remains after the query has produced a batch, and if a sort, a grouping, a `UNION`, a larger `UNION ALL`, a `LIMIT` or a subquery comes between the column and the join that removes the row.
It [shows no hidden value](../access-control/error-shows-hidden-value.md).

**Cost.** A query with such a column and a true data exception runs up to three times before it fails, the last time with the slower plan. Some queries succeed that fail in PostgreSQL, which computes all columns of a materialized `WITH` query.

**Tests.** `late_projections.sql` of `DifferentialTest`, and `LateProjectionTest`, whose `ignoresErrorOfRemovedRow...` tests are expected to fail.

**Later.** [One placement pass](../../evaluation-order.md#one-placement-pass) replaced the second run, and those tests pass.
