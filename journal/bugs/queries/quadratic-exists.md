# EXISTS took quadratic time

**Found by** model-run testers of SQL and of clients. `EXISTS (... b.k = a.k AND b.id <> a.id)` with 10 values of `k`, and `NOT
EXISTS (... p.id + 1 = s.id AND s.quantity > 0)`, did not finish on 500,000 rows.

**Cause.** In the first, DuckDB joins all matching pairs before it removes duplicates. In the second, our barrier for the
fallible addition put the condition on the outer row first, which is a cross product.

**Fix.** `EvaluationBarriers` applies a fallible
correlation key before the other correlated conditions. For the first form, `ExistsExtrema` compares the outer value with the minimum or maximum of a
subquery that is correlated only by the keys. Two inequalities, or another condition on the outer row, can still be quadratic.
So can an inequality on a computed column, or a subquery with a fallible expression: a model-run tester of the fixes got 22003 from a view's unmatched row, so those are no longer rewritten
(`QuadraticPlanTest.existsSkipsComputedColumnOfUnmatchedRow`).

**Failed attempt.** Commit 7d12759f reduced the inner rows to the minimum and maximum of each key, which made the first form linear. But on 32 cores, TPC-H's query 21 at scale factor 3 then spilled
19 GB and did not finish, instead of taking 0.35 s. With 4 configured processors it finished. That form aggregated all 4.5 million keys of the inner table, on a worker with [too many threads for its memory](../memory-and-overload/threads-exceed-memory.md).
The present one has a group only for each distinct outer key.

**Test.** `QuadraticPlanTest`. 900 generated queries with these forms and joins on OR also matched PostgreSQL. `QueryKnownIssuesTest.existsWithTwoInequalitiesStopsAtFirstMatch` is expected to fail.

## Joins on OR, and IN of rows

Testers of clients and drivers also saw `JOIN ON a = x OR b = y` and `c OR (a, b) IN (SELECT ...)` time out. DuckDB compares all
pairs for the first, and for the second once any field is NULL.

| Form | Fix |
|---|---|
| Inner, left or right join on an OR of up to 8 equalities | `DisjunctiveJoins` repeats each row for each alternative, and joins on that one's key. A union of joins would read each input several times |
| EXISTS with such an OR | One EXISTS for each alternative |
| IN of rows | EXISTS where NULL acts as FALSE. Elsewhere only the rows with a NULL are compared with all others |

The first version also replaced selective range joins, and computed keys that a guard kept from overflowing, as a model-run tester
found. It now leaves range joins alone, and `WideKeys` computes one integer `+`, `-` or `*` in 128 bits, for inner joins only. A model-run tester of the fixes showed that
a rewritten outer join no longer used a key in WHERE (`QuadraticPlanTest.outerJoinOnComputedAlternativesUsesKeyOfWhere`). A join on another fallible key, a full join, and a list of three tables in FROM with the OR in WHERE, can still compare all pairs.
`PlannerKnownIssuesTest.joinOnAlternativeKeysComparesOnlyMatchingPairs` is expected to fail for the last two.

## A regression of the first fix

A model-run tester of the fixes found that such an EXISTS over a view with a scalar subquery in a CASE no longer finished. Our check
of that subquery's row count called DuckDB's `error`, which is volatile, so DuckDB ran the new aggregation once for each outer row.
The check is now a Java function.

## A selective EXISTS above a large join

A model-run tester found that `a JOIN b USING (k) WHERE EXISTS (... f.id = a.id)` computes the whole join before the `EXISTS`. With `a.id IN (SELECT ...)` it is fast.
No fix was tried: applying every `EXISTS` first would run it for all rows of a large table that a selective join reduces.
`QueryKnownIssuesTest.appliesSelectiveExistsBeforeLargeJoin` shows the case.

**Later.** `SemiJoinLowering` turns such an `EXISTS` into `IN` if one equality correlates it, so that DuckDB orders it by cost. With 2 million rows on each side, a run that
timed out after 19 CPU seconds takes 0.23. Where the join is the selective part, it took 110 ms instead of 190. Joins on `OR` now [accept keys that can fail](../../evaluation-order.md#join-keys-without-a-rerun),
and a long `IN` list above an outer join is a binary search.

**Open.** `NOT EXISTS`, `NOT IN`, and an `EXISTS` with several correlated conditions, arithmetic or a `WITH` table still follow the whole join. A subquery in `FROM` that filters the one table avoids that.
`PlannerKnownIssuesTest.appliesASelectiveSubqueryBeforeALargeJoin` is expected to fail.
