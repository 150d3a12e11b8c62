# One large value made an expression index unbuildable

**Found by** a model-run stress tester.

**Symptom.** With one value above a 256th of the heap, the build of an index on `length(body)` failed every second, and an `INSERT` of such a row got 53200.

**Cause.** The encoder divided a batch only after errors that depend on a row, and did not count 53200 among them.

**Fix.** It divides the batch after 53200 too. A non-unique index records a single such row like one on which the expression fails, so queries evaluate it themselves. A unique index still
refuses the row: the limit depends on the node, and a recorded failure would let a duplicate pass. Maintenance backs off after 53200.

**Cost.** None.

**Test.** `StoredIndexTest.acceptsARowThatIsTooLargeForItsExpression`.
