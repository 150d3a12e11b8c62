# A large fallible column of a view revealed a hidden row

**Found by** a model-run tester of access control. The model-run developer who fixed it found the variant with `= ANY`.

**Symptom.** A view has a column such as two nested `CASE` expressions of 25 branches over `code::int`, and removes rows with a join, `IN`, `EXISTS` or a condition on a very large column.
On the general executor, a lookup failed only for the key of the hidden row with the invalid code. The error showed no value.

**Cause.** `BarrierAnalysis` took a column of up to 2,000 nodes as deferred, and so asked for no fence. `ProjectionSplitter` applies that limit later: after inlining the deferred operands,
and after constant folding has turned `= ANY` of an array into an `IN` list. A column between the two counts was neither deferred nor fenced.

**Fix.** `DeferredColumnSizes` gives the analysis an upper bound of the splitter's count. It includes the inlined operands, the branches of `UNION ALL`, common tables, the guards of outer joins and speculation,
and the elements of constant arrays. An array that each execution computes, such as a setting, counts as oversized. If the bound exceeds the limit, the column is hoisted above the barrier, or else the barrier is fenced.

**Cost.** A lookup in such a fenced view is a scan, and fails if the column fails on any row, hidden or not. Because the count is an upper bound, that can also affect a slightly smaller column in a `WITH` table, which hoisting does not move.

**Test.** `ViewErrorTest.errorOfAnOversizedColumnDoesNotDependOnTheReadersCondition`.
