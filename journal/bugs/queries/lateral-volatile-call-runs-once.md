# A lateral item gave all rows one `nextval` or uuid

**Found by** a model-run tester of schema objects.

**Symptom.** `INSERT ... SELECT o.id, t.number FROM orders o, issue_ticket(o.id) t` stored one number for all orders. `LATERAL (SELECT o.id, gen_random_uuid())` did the same, on both executors.

**Cause.** The executors decide whether an item is correlated after its unused columns have been pruned. A function that ignores its argument was never correlated.

**Fix.** When a lateral subquery or a set-returning SQL function is bound, `VolatileCorrelation` guards each volatile value by a condition on the outer row that is always true. So the reference lasts as long as the value.

A first version did so for every subquery in `FROM`. Inside a scalar subquery, PostgreSQL itself prunes the reference and runs the call once, so that is unchanged. PostgreSQL also reuses the sort of
`LATERAL (SELECT o.id, ... ORDER BY random() LIMIT 1)` if `o.id` is not read; Wharf sorts for each row.

A model-run tester of the fixes showed two gaps of the first version, which guarded only correlated projections, and exempted the outer columns that a filter reads. Such a filter can be pruned with its scalar subquery,
and the argument of an aggregate, a window function or a set-returning function is computed in a node that is not correlated itself. Now every volatile call of the item is guarded, except in its common tables and nested subqueries, and below a correlated filter. Without that last exception, a view with a volatile column ran for each outer row, which `uncorrelated_inputs.sql` showed.

A model-run tester of the core showed that both exceptions were too wide. A common table that reads the outer row, and a dependent item or an aggregate below a correlated filter, still shared their values. The exceptions now cover only
common tables and `FROM` items that depend on no other row.

**Cost.** Such items run for each outer row, on the general executor.

**Test.** The last section of `volatile_order.sql` in `DifferentialTest`, and `QueryKnownIssuesTest.evaluatesVolatileArgumentOfLateralItemForEachRow`.
