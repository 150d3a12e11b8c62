# Sessions within the documented limits exhausted the heap

**Found by** a model's reading of what a session keeps, and then by measuring the live heap of a real node.

**Symptoms.** Each of these ended a node once it was repeated enough.

| Sessions | Kept |
|---|---|
| 1,000 idle connections after a value of 120 KB | 261 MB |
| 1,000 idle connections after an unnamed statement of 9 KB | 399 MB |
| 500 slow COPY clients | 319 MB |
| One transaction of 45,000 single-row INSERTs with literals | 304 MB |
| One transaction of 500 queries with 20,000 keys each | 310 MB |
| 50,000 savepoints, each after a SET or a write | 127 MB or 72 MB |
| 4,500 cursors with small results | 141 MB |

**Cause.** No budget counted buffers, short unnamed statements, COPY input before its decoding, the transaction's log, savepoints, settings, cursors or
deferred executions.

**Fix.** Each now has one. Where possible, a full budget refuses nothing: a connection shrinks its buffers, a batch ends early, and a transaction drops
its log. A conflict after a log was dropped for lack of heap is 53000. It was 40001 for small writes, which hid the cause.

**Rejected.** Dividing a budget by the number of connections does not shrink the connections that are already idle.

**Cost.** With a 1 GiB heap, a transaction of over about 18,000 statements with literals no longer catches up, and about 200 COPY statements of
500 KB or more run at once. An unnamed statement of over 512 characters is prepared again if it is bound after a Sync.

**Test.** `SessionHeapTest`, `LargeTransactionTest.conflictIsRefusalIfBudgetHadNoRoomForCatchUp`.
