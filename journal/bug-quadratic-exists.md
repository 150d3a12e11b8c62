# EXISTS took quadratic time

**Found by** model-run testers of SQL and of clients. `EXISTS (... b.k = a.k AND b.id <> a.id)` with 10 values of `k`, and `NOT
EXISTS (... p.id + 1 = s.id AND s.quantity > 0)`, did not finish on 500,000 rows.

**Cause.** In the first, DuckDB joins all matching pairs before it removes duplicates. In the second, our barrier for the
fallible addition put the condition on the outer row first, which is a cross product.

**Fix.** `ExistsLowering` reduces the inner rows to the minimum and maximum of each key. `EvaluationBarriers` applies a fallible
correlation key before the other correlated conditions. An EXISTS with two inequalities and a frequent key still enumerates its
pairs.

**Cost.** Such an EXISTS aggregates all inner rows, even for few outer rows.

**Test.** `QuadraticPlanTest`.
