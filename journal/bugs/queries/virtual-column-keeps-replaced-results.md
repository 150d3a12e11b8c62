# A virtual column keeps the results of a replaced function

**Found by** a model-run tester of the operator's tools.

**Symptom.** After `CREATE OR REPLACE FUNCTION f`, 500 of 1,000 rows had `g <> f(id)`.

**Cause.** Virtual columns are stored, and the replacement changed only the function.

**Fix.** `VirtualColumns` binds each virtual column with the old and the new function, which also finds indirect calls. If the results differ, the statement rewrites the table. A `RESTORE TABLE` or `CLONE` of a version with other results is refused. A model-run tester found that `ALTER TYPE ... ADD VALUE` caused that refusal too, so it needs a change of a function that the column calls. The first form of that test compared all functions of the database, and missed a changed default of a parameter. Computing the column at each read would leave its indexes, keys and exported files stale.

**Cost.** A command has one write, and the rewrite evaluates the table's checks as the statement's user. So the replacement is 0A000 for several tables, or for a table of another owner. PostgreSQL refuses such a column altogether. Other DDL [has the same test](virtual-column-misses-redirected-name.md).

**Test.** `StoredDefinitionTest.virtualColumnFollowsItsReplacedFunction`, `invalidReplacementChangesNeitherFunctionNorVirtualColumn`, `pastVirtualValuesAreRestoredAfterAddValue`, `pastVirtualValuesAreRestoredAfterAddValueAndChangesOfOtherFunctions`, `pastVirtualValuesOfAReplacedParameterDefaultAreNotRestored` and `pastVirtualValuesOfAReplacedFunctionAreNotRestored`.
