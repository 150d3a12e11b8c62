# CASCADE misses a function that uses an owned sequence

**Found by** a model-run tester of the fixes to access control, before a release had the bug.

**Symptom.** `DROP TABLE`, `DROP COLUMN`, `DROP SCHEMA` and `DROP OWNED` were 2BP01 even with `CASCADE` if a `RETURN` body called `nextval` on a sequence that they removed. Another role's function could so keep a table from being dropped.

**Cause.** Only `DROP SEQUENCE` looked for such functions.

**Fix.** A function also depends on the table and column that own its sequence.

**Cost.** None.

**Test.** `FunctionBodyTest.cascadeReachesAFunctionThroughAnOwnedSequence` and `dropOwnedReachesAFunctionThroughAnOwnedSequence`.
