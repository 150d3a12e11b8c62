# A column that a lateral item reads revealed a hidden row

**Found by** a model-run tester of access control.

**Symptom.** A view passes `code::int` of a subquery to `generate_series`, or to a volatile column, a sort key or an oversized column of a `LATERAL` item, and removes rows with `IN (subquery)`.
A lookup failed only for the key of the hidden row with the invalid code. The error showed no value.

**Cause.** `BarrierAnalysis` visited the left input of a lateral join before the right input had added its operands to `earlySymbols`, so it took the column as deferred.

**Fix.** It visits the right input of a lateral join first.

**Cost.** Such a view is fenced: a lookup is a scan, and fails if the column fails on any row.

**Test.** `ViewErrorTest.errorOfALateralOperandDoesNotDependOnTheReadersCondition`.
