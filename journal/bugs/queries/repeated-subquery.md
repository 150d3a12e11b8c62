# Two occurrences of a subquery did not match

**Found by** model-run testers of queries and of SQL. The same subquery in `DISTINCT ON` and `ORDER BY` got 42P10. `DISTINCT`,
`GROUP BY` and `agg(DISTINCT ... ORDER BY ...)` failed alike, and in `GROUPING SETS` the unmatched key was evaluated again and
gave wrong rows.

**Cause.** Each binding of a subquery has new symbols, so the expressions were unequal.

**Fix.** In those clauses of one SELECT, a subquery that is not volatile is replaced by the first one whose plan is equal apart
from its own symbol ids. The first version compared tokens, and a tester broke it with redundant parentheses.

**Cost.** The subqueries of one SELECT are compared in pairs.

**Test.** `expression_forms.sql` of `DifferentialTest`.
