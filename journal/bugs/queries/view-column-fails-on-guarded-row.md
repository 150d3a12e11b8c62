# A view's cast or division fails on a guarded row

**Found by** a model-run tester of analytics.

**Symptom.** 22P02 or 22012 despite a guard in `CASE`, `AND` or `OR`: on the general executor, if a correlated subquery reads the column, and on both, if another branch of `UNION ALL` has a constant.

**Cause.** `ProjectionSplitter.isMovable` ignored the fallible columns that a subquery reads, and moved no subquery into a condition. `UnionDeferral.staysInBranches` took a projected constant for a stored column.
`JoinLowering` computed a subquery of an outer join's condition for all rows of its input, if its guard shared an expression with the other input.

**Fix.** Such a subquery now moves, unless it may be a join key. A union's column stays in its branches only if it stems from a table. An extracted subquery keeps the guards that read its own input.

**Cost.** A subquery that both a condition and the select list read runs twice.

**Test.** The differential script `guarded_subqueries.sql`.
