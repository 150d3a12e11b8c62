# A virtual column that is added during a function's replacement keeps the old results

**Found by** a model-run tester of stored definitions.

**Symptom.** One transaction replaced `f`. Before it committed, another added a `VIRTUAL` column `g` that calls `f`. Both committed, and a row had `g = 1` and `f(id) = 11`.

**Cause.** The replacement [rewrites the tables](virtual-column-keeps-replaced-results.md) whose columns call the function when the statement runs, and its commit does not conflict with a new caller.

**Open.** No fix has been attempted. Commit the replacement before adding the column.

**Test.** `DumpTest.virtualColumnFollowsAConcurrentlyReplacedFunction`, which is expected to fail.
