# Valid calls of SQL functions are refused

**Found by** model-run testers of clients and of schema objects.

**Symptom.** `GROUP BY f(x)` is 42803, and `DISTINCT ... ORDER BY f(x)` is 42P10, if `f` reads a table. An aggregate of only a parameter is 42803 if the argument is a column. An `IMMUTABLE` function that calls `to_char` is 42P17 in a generated column.

**Cause.** Each call is replaced by its body. Two calls get different symbols, the aggregate is assigned to the calling query, and the body is tested instead of the declared volatility.

**Fix.** Equivalent calls share one expression, as subqueries do. A grouped query also rewrites the arguments inside a body's subqueries, so `f(x + 1)` works with `GROUP BY x + 1`.
The parameters of a body no longer count as an outer query level. A `STORED` column is validated with opaque calls of `IMMUTABLE` functions.

**Cost.** A volatile body is still refused, because an upsert computes the value for its arbiter and again for the row. So is a stable one in a `VIRTUAL` column, which each update computes again.

**Test.** `function_calls.sql` of `DifferentialTest`, and `UserObjectSemanticsTest.generatedColumnRejectsFunctionThatCouldChangeStoredValue`.
