# An aggregate above a sorted window read its rows in another order

**Found by** `DifferentialTest`, once, on an overloaded machine.

**Symptom.** `array_agg(id)` above `rank() OVER (ORDER BY score, id)` had another order than in PostgreSQL. With a million rows and four threads, it did so in the first attempt.

**Cause.** The system was wrong, not the test. `InputOrder` passes the order of a sorted subquery to the node that reads it, but knew no order of a window. DuckDB emits a window's rows from several threads.

**Fix.** The rows of an unpartitioned window have its order, for an aggregate that collects values, another window, `DISTINCT ON` and `LIMIT`.

**Cost.** Those nodes sort the rows again.

**Test.** `ResultOrderTest.aggregateReadsTheRowsOfASortedWindowInOrder`.
