# A row NOT IN confused NULL with true or false

**Found by** two model-run testers, of queries and of SQL, one on each executor.

**Local executor.** `(NULL::numeric(10, 2), 1) NOT IN ((1.005, 1))` was true instead of NULL, and a DELETE removed the row.
`Membership` dropped each member that the operand's type cannot hold. It now keeps those for the test of NULLs.

**General executor.** A two-column NOT IN inside a correlated subquery lost all rows if its own, uncorrelated query had a scalar
subquery and a NULL. DuckDB gave that mark join the enclosing correlation keys, with which it handles NULLs only for one column.
`QuantifierLowering` now rewrites every such comparison inside a correlated subquery or lateral join into three EXISTS tests: for
an equal row, and for an unknown result with a NULL on either side. Limiting that to queries with a scalar subquery was
rejected, because DuckDB's condition also covers calls that it considers volatile.

The first version of that made the original case take over 12 s: DuckDB ran the new subqueries on the cross product of the table
with the outer values. A handwritten nested NOT EXISTS had the same plan. Equalities now get their own filter below such subqueries.

**Cost.** The inner query runs three times. If the comparison is volatile, it gets 0A000, as a correlated one already did.

**Test.** `subquery_comparisons.sql` of `DifferentialTest`, and `QuadraticPlanTest.nestsCorrelatedSubqueries`.
