# VACUUM FULL never ended beside bulk updates of a wide table

**Found by** a model-run tester of indexes.

**Symptom.** Beside a job that kept updating 10,000 of 300,000 wide rows, `VACUUM FULL` rewrote partial files until its timeout, and erased nothing.

**Cause.** It made only the partial rows of small writes final. The files of bulk updates passed their old bases on faster than they were materialized.

**Fix.** Each round also sets the fence of bases, and an update completes the rows of a partial file that is older than the fence. The parts of a distributed write
get both limits from their coordinator.

**Cost.** A bulk update that overlaps `VACUUM FULL` can run again once for each round, and then writes all columns.

**Test.** `PartialUpdateTest.completesTheRowsOfAPartialFileBeforeTheFence`.
