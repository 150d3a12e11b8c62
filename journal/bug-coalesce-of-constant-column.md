# COALESCE of a constant column ended the query worker

**Found by** the developer, from DuckDB's commit 462c79e2b6f, which no release has. `WHERE score < 1 OR score > coalesce(threshold, 0)` got 58000 at every run if a
view defined `threshold` as a constant. DuckDB's report also has wrong rows, which we did not see.

**Cause.** Filter pushdown substitutes the constant after constant folding. DuckDB then evaluates the comparison once for each entry of the column's dictionary, and
assumes that the other operand is a constant vector. That of COALESCE is not, so it is read beyond its end.

**Fix.** A COALESCE whose columns can all become constants is wrapped in a lambda, which disables that evaluation. Printing every COALESCE as a CASE would evaluate operands twice.
IN, CASE, NULLIF, AND and IS NULL of such a column were right.

**Cost.** DuckDB does not push such a filter through a projection.

**Test.** `DictionaryColumnTest.comparesColumnWithCoalesceOfConstantColumn`.
