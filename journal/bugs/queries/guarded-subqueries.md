# Operands that PostgreSQL skips raised errors

**Found by** the public suites, and a model-run developer who wrote 60 guarded statements, of which about 45 failed on the
general executor: `CASE WHEN d <> 0 THEN (SELECT sum(x / d) FROM t) END` raised 22012, and `sum(a + 1) FILTER (WHERE a < 10)`
overflowed.

**Cause.** DuckDB turns each subquery into a join below the expression, so it runs for all rows. Its rule `deliminator` also
evaluates a subquery's expressions on inner rows that match no outer row. `FILTER` guarded only divisions and casts, and an
operand with a subquery or a volatile call guarded nothing.

**Fix.** `GuardLowering` computes one boolean column that says whether a row reaches the subquery. `GuardedSubquery` filters the
subquery's rows by it, and wraps its fallible expressions, since an aggregate of no rows still yields one. A subquery that can
fail on matched rows keeps its join with the outer values. We rejected two designs without building them: setting the outer
values to NULL makes `1 / coalesce(d, 0)` fail, and copying the guard's expression into the subquery adds correlated columns,
which can make it quadratic. Keys of inequality joins stay unguarded, because a guard there would force a nested loop; the manual
lists what else is unguarded.

**Undone.** We also deferred the row count check of every uncorrelated subquery to the rows that use it. `SecurityBarrierTest` then
saw an error that changed when a hidden row was deleted, so outside a branch that check is unconditional, even without outer rows.

**Cost.** One projection for each guarded subquery, and one hash join for a correlated subquery with arithmetic. It was not timed.

**Test.** `guarded_subqueries.sql` of `DifferentialTest`. 1,263 generated statements with nested guards also matched PostgreSQL.

**Regression.** A model-run tester of the fixes found that `FILTER` then also guarded the fraction of `percentile_disc(95 / 100.0)`,
which gave 42803, or NULL under ROLLUP. Direct arguments are now left alone; `expression_forms.sql` has the case.

## Keys of range joins

`JOIN ... ON x < y AND x * 2 < y` still overflowed for a row that the first condition excludes. Guarding or widening the key always would slow every band join. So a query
that gets 22003 before its first rows, and has such an inequality of integers, runs once more with the guard. `WideKeys` keeps a key of one operation, in 128 bits.
A pair for which that key is false raises no error, though PostgreSQL's plan may.

**Cost.** A real overflow in such a query is reported after two runs. The inequalities of a correlated subquery, and those of other types, stay unguarded.

**Test.** `disjunctive_joins.sql` of `DifferentialTest`. `QueryKnownIssuesTest.inequalityGuardsKeyOfExists` is expected to fail.
