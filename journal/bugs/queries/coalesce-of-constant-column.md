# COALESCE of a constant column ended the query worker

**Found by** the developer, from DuckDB's commit 462c79e2b6f, which no release has. `WHERE score < 1 OR score > coalesce(threshold, 0)` got 58000 at every run if a
view defined `threshold` as a constant. DuckDB's report also has wrong rows, which we did not see.

**Cause.** Filter pushdown substitutes the constant after constant folding. DuckDB then evaluates the comparison once for each entry of the column's dictionary, and
assumes that the other operand is a constant vector. That of COALESCE is not, so it is read beyond its end.

**Fix.** A COALESCE is printed as a CASE, unless one operand is known to keep reading a column, or its text exceeds 4,000 characters.
IN, CASE, NULLIF, AND and IS NULL of a constant column were right.

**Failed attempt.** We first wrapped it in a lambda, which DuckDB takes as fallible and does not push down. A model-run tester of the fixes showed that such a filter no longer
guarded a view's computed columns, whose errors revealed hidden rows, and that a join on it became a cross product. It also missed columns that DuckDB folds away, as in `id = NULL`.

**Cost.** The CASE evaluates its operands twice, apart from the last.

**Test.** `DictionaryColumnTest`.
