# A condition on a column of nested subqueries exhausted the heap

**Found by** a model-run developer in a test, and reproduced by another on a node with a heap of 1 GiB.

**Symptom.** Each of 18 nested subqueries or views redefines a column from its predecessor, as in `CASE WHEN x IS NULL THEN 0 ELSE x END AS x`. A query with a condition on that column did not finish,
and `UPDATE ... FROM` with one ended the node with `OutOfMemoryError`.

**Cause.** A condition that passes a projection gets a copy of the definition for each reference, so it doubles or triples at each level. The binder's limit of nodes does not see that.
The local `Planner`, `KeyPath` and DuckDB's filter pushdown had no bound, and `RollupPlanner` had one only for columns.

**Fix.** `Expressions.tryInlineColumns` refuses a substitution whose repeated copies add over 10,000 nodes. The condition then stays above that projection, and still guards the later ones; a key path ends there.
For DuckDB, a column that expands to over 50,000 column references counts as fallible, so `BarrierLowering` keeps its conditions above it.

**Regression.** That bound was first 2,000. A model-run tester of access control found that a filter on a grouping key of 7 nested `CASE WHEN x BETWEEN ...` then no longer protected a division below the grouping (22012),
because `PredicatePlacement` drops guards of over 2,000 nodes and only DuckDB's pushdown applied them. Without any bound, b697452f answers that query in 1 s for 7 levels and 7 s for 9 (19,683 references),
and reaches a timeout of 15 s from 10 levels on (59,049). The bound now lies between those. Removing it would turn the queries of `boundsInliningOfNestedColumns` into timeouts.

**Cost.** Such a condition uses no index and prunes no file. Above DuckDB's bound, a fallible column below a grouping, a window or `DISTINCT` can fail on a row that the condition removes. Below it, DuckDB plans for up to about 15 s. With a condition at each level, planning is still slow: 18 levels took 2 s on the local executor and 18 s on the general one, on a busy machine.

**Limit.** Within one expression, the binder repeats the operand of `NULLIF`, `BETWEEN`, a simple `CASE` and `IN` with columns. Those are bounded only by its limit of a million nodes: 14 nested `NULLIF` calls take seconds,
17 took over 20 s on the general executor without ending the node, and 18 are error 54001. `Expression.Let` would evaluate the operand once, but counts as volatile, which changes what `GROUP BY`, indexes and generated columns accept. It was not tried.

**Test.** `ExpressionLimitsTest.boundsInliningOfNestedColumns` and `conditionOnNestedGroupingKeySkipsOtherGroups`. `QueryKnownIssuesTest.conditionOnAnOversizedGroupingKeySkipsOtherGroups` is expected to fail.
`PlannerKnownIssuesTest.bindsANestedOperandOnce` is expected to fail. On a node, a `statement_timeout` of 1 s or 5 s ended 17 nested calls on time, and no process used CPU for them afterwards.
