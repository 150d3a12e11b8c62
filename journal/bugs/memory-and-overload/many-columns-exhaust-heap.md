# Statements on hundreds of columns ended their node

**Found by** a model-run developer's load on the [memory pool](../../memory-pool.md), which left 657 MiB of a heap of 1 GiB untracked.

**Symptom.** 40 concurrent `INSERT ... SELECT *` of 40,000 rows with 600 integer columns ended the node within 7 s. So did a single query of 150,000 rows with 1,000 such columns.

**Causes.**

- The local executor read integer and time columns of tables into arrays that it did not charge. Its row budget does not bound the number of columns.
  Lookups in cold files decoded on other threads, and counted only large values.
- A statement asks for its bulk permit once it has computed over 4 MiB. While it waited, it held a whole local result, which nothing counted after the end of its run.
- A worker's batch was bounded by the size of its variable-length values only, so one of 600 integers had 10 MB.
- An update boxed all partial rows of a batch at once.

**Fix.** Those columns and lookups charge the query's budget before they allocate, and a query that exceeds it streams from a worker. Waiting statements charge their rows to a
share of 20%. One that does not fit gets 53000, unless a permit is free. A worker's batch has at most about 262,000 values, and an update boxes about 4 MiB at a time.

Taking the permit before the query would bound this too, but a selective update of a wide table would then wait behind long loads.

**Measured.** One run of each load with 40 sessions, 600 columns and a heap of 1 GiB: COPY into one column, `INSERT ... SELECT` of a table, a range and a series, large results, and a mix with updates.
No node exited. The largest sample of the live heap was 339 MiB; it had been 947 MiB.

**Cost.** Concurrent statements with large local results were refused instead of queued, 27 of 40 with 24 MB each, until they [spilled](concurrent-bulk-statements-are-refused.md). Results of over 128 columns take more round trips to the worker, which was not timed.

**Tests.** `WideRowTest.boundsTheRowsOfAThousandColumns`, `QueuedChangesTest`, `DuckDbConnectionTest.dividesAChunkOfManyColumns`.
