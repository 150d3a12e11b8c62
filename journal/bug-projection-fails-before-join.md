# A subquery's column failed on rows that a join removes

**Found by** a model-run tester of transactions, as a lead, and then by a comparison with PostgreSQL.

**Symptoms.** A view computed `content::int`, and a join or a `WHERE` above it kept only the numeric rows. PostgreSQL and the local executor answered. The general executor gave 22P02, so the query began to fail as its tables grew.

**Cause.** DuckDB evaluates a subquery's projection below the join. PostgreSQL merges the subquery into the outer query.

**Options.** Always moving such columns up would compute a dimension's conversion once for each fact row, and change plans that work. So `LateProjectionQuery` uses that plan only after a data exception.

A model-run tester of the fix found the same error above a filter, in subquery expressions and with `LATERAL`, and that it could show a value that an outer view hides. The rewrite covers those too.

**Limit.** A query that has produced a batch cannot run again, and still fails. So does an expression on the nullable side of an outer join that is not NULL for NULL operands, one that a lateral subquery reads, and one in a `WITH` query that is used twice.
The error can then still show such a value.

**Cost.** A join with such a column and a true data exception runs twice before it fails.

**Tests.** `late_projections.sql` of `DifferentialTest`. `LateProjectionTest` shows the limit, and is expected to fail.
