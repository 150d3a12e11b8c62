# The catch-up of a query leaked write budget

**Found by** a model-run tester of the core.

**Symptoms.** After five blocks with a checksum query had caught up, the idle node refused writes with 53000 until its restart.

**Cause.** Nothing released the reservation for the columns that the query's catch-up had decoded.

**Fix.** The query releases it with its snapshot, at the latest when the transaction ends.

**Cost.** None.

**Test.** `LargeTransactionTest.releasesMemoryOfQueryThatCaughtUp`.
