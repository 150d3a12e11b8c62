# Concurrent bulk statements were refused instead of queued

**Found by** a model-run tester of the memory fixes.

**Symptom.** Of 14 concurrent `CREATE TABLE AS SELECT *` of 100,000 rows with 30 integer columns, on a heap of 1 GiB, 4 got 53000. Eight at once succeeded.
All 14 succeeded before [waiting statements were charged](many-columns-exhaust-heap.md). Each case ran once.

**Cause.** The local executor computes a whole result before its statement asks for a bulk permit. A statement whose result did not fit the 20% of the heap that waiting statements share was refused.

**Fix.** Such a statement writes its computed rows to a file in the node's `spill` directory, waits, and reads them back. While it writes them, they count as the values of a running query,
so that further large queries stream from a worker. A statement with writes in `WITH` holds its rows itself, and is still refused.

**Rejected.** Dropping the result and running the query again repeats volatile functions such as `nextval`. A larger share only moves the threshold.

**Cost.** One write and one read of those rows on the local disk. A full disk gives 53100.

**Tests.** `SpilledChangesTest`, `WideRowTest.queuesConcurrentBulkStatements`.
