# A volatile operand of IN makes an outer join slow or fail

**Found by** a model-run tester of recent fixes.

**Symptom.** `FULL JOIN ... ON a = b AND a + random(0, 0) IN (subquery)` takes quadratic time: twice the rows take four times as long. In a `LEFT JOIN`,
`(a, random(0, 0)) NOT IN (subquery)` is 0A000 although the subquery is not correlated. e86d9ad0 answers both, but computes the operand for each row of one input.

**Cause.** To [run the operand for each pair](volatile-condition-runs-once.md), `JoinLowering.extractSubqueries` compares it with an array of the subquery's rows in a `FULL JOIN`, which is a linear search.
Other outer joins become lateral, and the comparison of a volatile row is then refused like that with a correlated subquery.

**Fix.** If the comparison is a conjunct of a `LEFT JOIN` or `RIGHT JOIN`, `JoinLowering.filterPairs` computes the row's volatile fields as columns of the lateral input, after the earlier conjuncts and the join keys.

**Still open.** Under `OR` or `CASE` the comparison is still 0A000, since a column would also be computed in a branch that is not taken. No fix of the `FULL JOIN` was attempted.

**Test.** `volatile_conditions.sql` in `DifferentialTest`, and `comparesVolatileRowWithUncorrelatedSubqueryInLeftJoin` in `QueryKnownIssuesTest`. There,
`searchesLargeSubqueryForVolatileOperandOfFullJoin` and `comparesVolatileRowInDisjunctionOfLeftJoin` are expected to fail.
