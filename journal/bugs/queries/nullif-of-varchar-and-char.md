# NULLIF of varchar and char(n) had the wrong type

**Found by** a model-run tester.

**Symptoms.** The result was `text` without trailing spaces. In PostgreSQL it is `bpchar`, which shows them and ignores them in comparisons.
A `char(n)` value that `COALESCE` mixed with the result lost its padding too.

**Cause.** A `bpchar` is stored without trailing spaces, so the binder converted the operand of the equality to `text`.

**Failed attempts.** A plain `bpchar` result kept the spaces only where a query just returned the value, and made `coalesce(nullif(v, c), c)` 0A000 under `LIKE` or `concat`.
Keeping the spaces while binding the arguments of `concat` made them differ from the same expression in `GROUP BY`, which gave 42803.

**Fix.** Both attempts decided too early. The binder now trims every occurrence, and `TrailingSpaces` restores the spaces in the finished plan, wherever the text form is read.

**Limit.** If the value reaches such a reader through a subquery, sort, limit or grouping, a row that really has trailing spaces is 0A000. An exact answer there needs a
second column through every plan node, or a `bpchar` whose comparisons and hashes trim in both executors. A new table or view cannot have the result as a column, like any other `bpchar` without a length.

**Test.** `trailing_spaces.sql` of `DifferentialTest`.
