# A subquery's column failed on rows that a join removes

**Found by** a model-run tester of transactions, as a lead, and then by a comparison with PostgreSQL.

**Symptoms.** A view computed `content::int`, and a join or a `WHERE` above it kept only the numeric rows. PostgreSQL and the local executor answered. The general executor gave 22P02, so the query began to fail as its tables grew.

**Cause.** DuckDB evaluates a subquery's projection below the join. PostgreSQL merges the subquery into the outer query.

**Options.** Always moving such columns up would compute a dimension's conversion once for each fact row, and change plans that work. So `LateProjectionQuery` uses that plan only after a data exception.

A model-run tester of the fix found the same error above a filter, in subquery expressions and with `LATERAL`, and that it could show a value that an outer view hides. The rewrite covers those too.

The second run also moves columns above `UNION ALL`, the nullable side of an outer join and the scans of a `WITH` query. Where a sort, a grouping, a `UNION` or a lateral subquery
reads the column, `GuardPushdown` applies the conditions that cannot fail below it. A data exception of the local executor leads to the same runs.

A query that has produced a batch cannot run again. So a column that only passes joins and filters on its way to the result is always computed late. That changes no condition,
and costs one evaluation for each row of the result. Skipping the returned rows in a second run was rejected, since the order of a parallel join varies.

**Limit.** The error remains if a sort, a grouping, a `UNION`, a `LIMIT` or a subquery comes between the column and the join that removes the row, and if a condition or an aggregate reads the column
after the query has produced a batch. It [shows no hidden value](bug-error-shows-hidden-value.md).

**Cost.** Copying a million rows joined with a small table's numeric quotient took 1.1 s instead of 0.55 s. A query with such a column and a true data exception runs up to three times before it fails. Some queries succeed that fail in PostgreSQL, which computes all columns of a materialized `WITH` query.

**Tests.** `late_projections.sql` of `DifferentialTest`, and `LateProjectionTest`, whose `ignoresErrorOfRemovedRowInAggregateAfterOtherRows` is expected to fail.
