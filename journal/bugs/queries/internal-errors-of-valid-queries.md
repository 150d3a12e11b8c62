# Three valid statements failed with XX000

**Found by** model-run testers of SQL and of transactions: `grouping(a, b)` with a constant key, `(SELECT array)[(SELECT
index)]`, and a write that joins `max(bytea)`.

**Cause.** The printer inlined constants into the arguments of `grouping`. It left a subquery in a template that another argument
had turned into a lambda. `Expression.Constant` compared byte arrays by identity, so a plan node had no stable hash code.

**Fix.** `grouping` keeps its columns, every subquery of such a template becomes a lambda argument, and constants compare by
content. A wrong guess was that DuckDB allows only one subquery among the arguments of a lambda; packing them into a struct
changed nothing.

**Cost.** None.

**Test.** `expression_forms.sql` of `DifferentialTest`.
