# A view's hidden values could be read through errors of right()

**Found by** a model-run tester of SQL. `right(name, CASE WHEN salary > N THEN -2147483648 ELSE 1 END)` failed exactly if a hidden
row matched, so 20 queries gave a hidden salary.

**Cause.** `Fallibility` lists the functions that cannot fail, which may run on a view's hidden rows. Nothing checked the list.

**Fix.** `right` accepts every length. The new test also found `random(min, max)`, which was listed by its name and fails for
`min > max`; now only `random()` is listed.

`SecurityBarrierTest` showed a related leak. The default of an added column was printed as a constant, from which DuckDB proved a
scan empty unless a hidden row had another value, and then skipped a failing join key. The default now refers to a column.

**Cost.** A condition on an added column is evaluated for each older row that file pruning leaves.

**Test.** `TotalFunctionTest` runs each catalog function and cast that may pass a view on all combinations of edge values.
