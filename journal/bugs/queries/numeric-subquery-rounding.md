# IN, ANY and ALL over a subquery rounded numerics

**Found by** a model-run tester of queries. `10.40 IN (SELECT sum(quantity) ...)` was true for a sum of 10, and a DELETE removed
600,000 rows instead of 400,000.

**Cause.** A sum has the type `numeric(38, 0)`. If the common type of two DECIMALs needs more than 38 digits, DuckDB lowers its
scale in a subquery comparison. In other comparisons it lowers the integer digits, which gave needless errors 22003.

**Fix.** In every kind of comparison, such operands are compared by a sort key of their integer part and their fraction.
Clamping the wider operand was rejected, because a clamped value can equal the other side's maximum.

**Cost.** Such a comparison is computed for each row and skips no row groups. Others are unchanged.

**Test.** `subquery_comparisons.sql` of `DifferentialTest`.
