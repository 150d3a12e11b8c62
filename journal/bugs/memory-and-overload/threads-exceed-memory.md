# With many cores and little memory, ordinary queries failed or filled the disk

**Found by** TPC-H at scale factor 3, on a heavy worker with 576 MiB and 32 threads. Query 9 got 53200, and a rewritten query 21 spilled 19 GB.

**Cause.** The worker had a thread for each core, whatever its memory. DuckDB documents a minimum of 125 MB for each thread. We suspected a regression, but b6e398dd has the same fault.

| Query | b6e398dd, 32 threads | 768328be, 32 threads | 768328be, 4 threads |
|---|---|---|---|
| 9 | 53200 in 1 of 2 runs | | No spill |
| 10 | 527 MiB spilled | | No spill |
| 13 | Cancelled at 1.4 GiB | Cancelled at 2.1 GiB | No spill |
| 21 | | Cancelled at 2.1 GiB | 155 MiB spilled |

**Fix.** The heavy worker has at most one thread for each 125 MB, and at least two if there are two cores. None of ten such queries then spilled.

**Cost.** Scans on such a node use fewer cores. Raising `compute.query_memory_mb` restores them.

**Test.** `GeneralExecutorSettingsTest` checks the thread count. No test runs the queries, because the fault needs gigabytes of data and disk.
