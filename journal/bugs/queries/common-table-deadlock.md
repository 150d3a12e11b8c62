# A WITH query that was joined to itself below LIMIT never answered

**Found by** a model-run tester of drivers, from about 100,000 rows. The worker was idle, and two such queries blocked the heavy
lane.

**Cause.** DuckDB 2.0.0 streams a materialized table to a reader that may stop early, and blocks the producer at 32 buffered
chunks. That reader was the probe side of a join whose build side needed the whole table.

**Fix.** DuckDB has no setting for it, but its planner stores any table whose query contains a recursive one. `PlanPrinter`
appends an empty recursive query to each table with several readers.

**Cost.** Such a table is always computed whole, also below a LIMIT.

**Test.** `SharedSubqueryTest.joinsCommonTableToItselfBelowLimit`.
