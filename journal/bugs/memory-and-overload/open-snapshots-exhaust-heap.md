# Open transactions exhausted the heap beside ingest

**Found by** a model-run tester of the core.

**Symptoms.** 44 idle transactions that had started at different times ended a node with 1 GiB of heap.

**Cause.** Each snapshot keeps its unflushed rows after they are flushed, and no budget counted them.

**Fix.** Once a second, `SnapshotHeapLimit` adds up the distinct buffers that only open snapshots reference. Above a third of the heap, it ends the
sessions that have been idle longest with 53000. Refusing new transactions would let idle ones stop the node. Moving the rows to disk would keep all
sessions, and was not attempted.

The first version missed the older snapshots of cursors under READ COMMITTED, which a tester of the fix found.

**Cost.** Those transactions are rolled back.

**Test.** `SessionMemoryTest.endsLongestIdleTransactionIfSnapshotsRetainTooManyRows`.
