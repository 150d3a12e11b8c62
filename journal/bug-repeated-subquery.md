# Two occurrences of a subquery did not match

**Found by** model-run testers of queries and of SQL. The same subquery in `DISTINCT ON` and `ORDER BY` got 42P10. `DISTINCT`,
`GROUP BY` and `agg(DISTINCT ... ORDER BY ...)` failed alike.

**Cause.** Each binding of a subquery has new symbols, so the expressions were unequal.

**Fix.** In those clauses of one SELECT, a subquery that is not volatile is replaced by the first one with the same tokens.
Subqueries that are equal only after name resolution, such as with and without a qualifier, still get the error.

**Cost.** The parser hashes the tokens of each subquery.

**Test.** `expression_forms.sql` of `DifferentialTest`.
