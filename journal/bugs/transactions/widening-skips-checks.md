# A widened real violated its check

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** A `real` 99.9 under `CHECK (level::numeric <= 99.9)` became the double 99.90000152587891, and stayed in the table.

**Cause.** A widening changes only metadata, but a double has more digits in casts and arithmetic.

**Fix.** If a check reads the column, the change rewrites the table, which validates the checks.

**Cost.** That rewrite. Other widenings still validate nothing, which matters only to a check that depends on the width of an integer, as with `<<` or `to_hex`.

**Test.** `ColumnTypeTest.wideningOfRealValidatesChecks`.
