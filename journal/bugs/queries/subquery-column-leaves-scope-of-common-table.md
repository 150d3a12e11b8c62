# A subquery column leaves the scope of its common table

**Found by** a model-run tester of recent fixes.

**Symptom.** A view or subquery has a `WITH` table that is materialized or read twice, and a column with a fallible subquery on that table. A query that filtered, limited or joined it gave XX000 with a `NullPointerException`.

**Cause.** `ColumnDeferral.rewriteNode` deferred the column above the `Plan.With` that defines the table.

**Fix.** A column that scans one of these tables is computed below that node.

**Limit.** Such a column can therefore fail on a row that the enclosing query removes.

**Test.** `QueryKnownIssuesTest.subqueryColumnStaysInTheScopeOfItsCommonTable`.
