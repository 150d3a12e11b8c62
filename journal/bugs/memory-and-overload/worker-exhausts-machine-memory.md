# One query exhausted the machine's memory

**Found by** the developer, when the random queries of a model-run tester of access control made the kernel kill processes on a shared machine.

**Symptom.** `SELECT count(*) FROM t, generate_series(1, <a column of about two billion>)` grew a query worker with a share of under 1 GiB to 41 GB. A cancel did not stop it for a minute.
All processes of the machine stalled, and nodes of other groups lost their leases.

**Cause.** A series with a computed end becomes one list for each batch of input rows. DuckDB allocates such vectors outside its memory limit, and checks for a cancel only between them.

**Fix.** `ResidentMemoryMonitor` ends a query or Parquet worker whose anonymous resident memory exceeds its heap, twice DuckDB's limit and 2 GiB. The statement gets 53200. This covers every allocation
that DuckDB does not count. Streaming such a series would cover only this one, and was not tried.

**Cost.** Each worker reads its process status ten times a second. A query that needed more than this limit, on a machine that had the memory, now fails: with a heap of 1 GiB, ten nested `replace` calls on 323 MB of skewed text did. A larger `compute.query_memory_mb` raises the limit. The worker's other queries run again, as after any exit.

**Test.** `WorkerFailureTest.endsWorkerThatExceedsItsResidentMemory`.
