# Two calls over one window ordered its ties differently

**Found by** a model-run tester of SQL. `first_value(city) OVER w, count(*) OVER (PARTITION BY city), first_value(zip) OVER w` returned the city of one
row and the zip code of another, on the local executor.

**Cause.** `WindowOperator` sorted whenever a call's window differed from the preceding one. Its second sort for `w` started from the other window's order.

**Fix.** Calls are grouped by window, as DuckDB groups them. That costs nothing.

**Test.** `WindowTiesTest`.
