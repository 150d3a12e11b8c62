# An uncorrelated input ran once for each outer row

**Found by** a model-run tester of SQL. A subquery with `ntile(4)` gave quartiles of 246, 257, 250 and 247 rows. A view with
`gen_random_uuid()` gave 200 keys for 20 rows in a `LEFT JOIN` on `OR`. `DELETE ... WHERE EXISTS` over `ORDER BY random() LIMIT 5` deleted rows
of nearly all groups.

**Cause.** DuckDB runs all of a correlated subquery for each outer row if any part is volatile. That includes its `error()`, with which
Wharf checks the arguments of `ntile`, `nth_value`, frame offsets and steps. Some outer joins are lowered to lateral joins.

**Fix.** In such a subquery, `SubplanHoisting` moves each uncorrelated subplan whose runs may differ into a common table outside it.
A subplan with a volatile function moves only from where PostgreSQL runs it once. So `(SELECT r FROM (SELECT random() r) s WHERE t.id > 0)`
still has a value for each row.

**Cost.** The subplan is stored, and the conditions of the enclosing subquery no longer filter its scans. It runs once instead of once for each outer row.

**Test.** `uncorrelated_inputs.sql`, which `shared_subqueries.sql` of `DifferentialTest` includes.
