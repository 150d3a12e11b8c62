# Concurrent bulk statements are refused instead of queued

**Found by** a model-run tester of the memory fixes. It is open.

**Symptom.** Of 14 concurrent `CREATE TABLE AS SELECT *` of 100,000 rows with 30 integer columns, on a heap of 1 GiB, 4 got 53000. Eight at once succeeded.
All 14 succeeded before [waiting statements were charged](many-columns-exhaust-heap.md). Each case ran once.

**Cause.** The local executor computes a whole result before its statement asks for a bulk permit. `WriteAdmission.acquireBulkPermit` refuses a statement whose result does not fit
the 20% of the heap that waiting statements share.

**Fix.** None was tried. Without the refusal, such statements end the node, and a larger share only moves the threshold. A statement that does not fit would have to drop its result,
wait for the permit, and run its query again, which repeats volatile functions such as `nextval`.

**Test.** `WideRowTest.queuesConcurrentBulkStatements`, a known issue.
