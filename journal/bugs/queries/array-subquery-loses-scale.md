# CREATE TABLE AS lost the scale of ARRAY(subquery)

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** The column was `numeric[]` instead of `numeric(10,2)[]`, so later values were not rounded. The same report about `nullif(column, 0)` did not reproduce.

**Cause.** `DeclaredTypes` had no case for the expression.

**Fix.** It keeps the declared type of the subquery's column. It has no cost.

**Test.** `ColumnTypeTest.createTableAsKeepsScaleOfArraySubqueryAndNullIf`.
