# A volatile operand of IN makes an outer join slow or fail

**Found by** a model-run tester of recent fixes.

**Symptom.** `FULL JOIN ... ON a = b AND a + random(0, 0) IN (subquery)` takes quadratic time: twice the rows take four times as long. In a `LEFT JOIN`,
`(a, random(0, 0)) NOT IN (subquery)` is 0A000 although the subquery is not correlated. e86d9ad0 answers both, but computes the operand for each row of one input.

**Cause.** To [run the operand for each pair](volatile-condition-runs-once.md), `JoinLowering.extractSubqueries` compares it with an array of the subquery's rows in a `FULL JOIN`, which is a linear search.
Other outer joins become lateral, and the comparison of a volatile row is then refused like that with a correlated subquery.

**Fix.** If the comparison is a conjunct of a `LEFT JOIN` or `RIGHT JOIN`, `JoinLowering.filterPairs` computes the row's volatile fields as columns of the lateral input, after the earlier conjuncts and the join keys.

That left 0A000 under `OR` or `CASE`, and a `FULL JOIN` computed a row or array operand for each row of one input. `MatchedPairs` now handles both, and replaces the search of an array: it numbers and stores both inputs,
finds the matching pairs with an inner join and a filter, and adds the unmatched rows with outer joins on the numbers.

**Cost.** Such a join stores both inputs, and runs three joins. Under `OR` or `CASE`, a volatile row is 0A000 if the subquery or the join is correlated, as in `WHERE`. A `FULL JOIN` answered that before, with the wrong number of calls.

**Test.** `volatile_conditions.sql` in `DifferentialTest`. `QuadraticPlanTest.searchesLargeSubqueryForVolatileOperandOfFullJoin` checks the plan. In `QueryKnownIssuesTest`: `evaluatesVolatileRowOperandOfFullJoinForEachPair`,
`comparesVolatileRowInDisjunctionOfLeftJoin` and `comparesVolatileRowWithUncorrelatedSubqueryInLeftJoin`.
