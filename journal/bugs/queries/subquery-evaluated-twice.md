# The copies of one subquery chose different rows

**Found by** a model-run tester of drivers. `UPDATE SET (a, b) = (SELECT a, b ... ORDER BY day DESC LIMIT 1)` with ties stored
`a` and `b` of different rows for 19,577 of 20,000 targets. An exhaustive simple CASE on such a subquery gave NULL, and
`NULLIF(x, 0)` gave 0.

**Cause.** The binder copies an operand for a row subquery, simple CASE, NULLIF, BETWEEN, IN, ANY and FILTER, and the printer
copies numeric outputs. DuckDB runs each copy as its own parallel join, and each breaks ties differently. `LIKE ANY (ARRAY[...])`
and row comparisons also copied volatile calls.

**Fix.** `GuardLowering` computes all copies of such a subquery in one plan node as one column, so no copying site needs to know.
The local executor keeps the first result for each set of outer values. The columns of a row subquery become elements of one
array of their text forms. Breaking ties by the output columns was rejected: `LIMIT 1` would read whole tables, and `any_value`
and float sums would still differ.

**Cost.** Such a row subquery converts its values to text and back. The other forms run once instead of several times. Neither
was timed.

**Test.** `SharedSubqueryTest`, and `shared_subqueries.sql` of `DifferentialTest` for the types. We saw no failure of the local
executor, so no test shows its change.
