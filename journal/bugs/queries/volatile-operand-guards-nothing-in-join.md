# A volatile operand of AND guards nothing over a join

**Found by** a model-run tester of recent fixes.

**Symptom.** On the general executor, `a JOIN b ON a.id = b.id WHERE x - y > random() AND 10 / (x - y) > 0` is 22012 if a pair has `x = y`, although
[an earlier operand guards a later one](../../../docs/reference/sql.md#evaluation-order). e86d9ad0 returns the other pairs.

**Cause.** Since [volatile conditions run for each row](volatile-condition-runs-once.md), `VolatileConditions.printFilter` and `PlanPrinter.printJoin` print all other conjuncts
below the volatile ones, also those that can fail.

**Fix.** A conjunct that can fail and follows a volatile one is printed after it, in one ordered `CASE`. An equality whose operands read different columns stays a join key.
`BarrierLowering` also no longer moves a conjunct to one input if it can fail for a column that an earlier volatile conjunct reads, as in `x > random() AND 10 / x > 0`.

**Cost.** Such a conjunct no longer reduces an input or serves as an inequality key. Writing it before the volatile one restores that.

**Test.** `QueryKnownIssuesTest.volatileOperandGuardsLaterOperandOverJoin`, and `volatile_conditions.sql` in `DifferentialTest`.
