# INSERT with ORDER BY assigned serial values before sorting

**Found by** a model-run tester of SQL. Five rows that the general executor inserted got their ids in scan order.

**Cause.** The printer merged the projection that draws the ids into the SELECT of the sort, and DuckDB evaluates a select list
before its ORDER BY.

**Fix.** A volatile projection is printed as its own SELECT above the sort.

**Cost.** One more level of nesting.

**Test.** `volatile_order.sql` of `DifferentialTest`.
