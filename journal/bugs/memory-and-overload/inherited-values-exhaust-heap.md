# The values that partial rows inherit exhausted the heap

**Found by** a model-run stress tester.

**Symptom.** With a heap of 1 GiB, the flush of a second update of rows with 26 kB, the flush after `CREATE INDEX` on such a column, and
a compaction after an update of only the large rows each ended the node. After an update of a table with one value of 10 MB, a scan and `VACUUM FULL` stalled.

**Cause.** Each read of bases was sized by an estimate: the rows' own values, a row count, or the largest mean of the bases.

**Fix.** `SliceSizer` runs each such read under an `AllocationBudget`, which now includes the helper threads. Vectors charge the pool before they
allocate. A slice that exceeds a sixteenth of the heap, or the pool, is read again with fewer rows, and later slices follow the measured
size. The general executor and key joins must choose their batches in advance, so `RowSizes` measures the rows for them. Any other reader gets 53200 beyond an eighth of the heap.
Rewrites, key joins and page scans of complete files use the same slices, since a mean hides skewed values there too.
Better estimates were rejected: no descriptor has the size of a single value, and files of earlier releases could not get one.

**Cost.** A node's first scan or key join of the variable-length columns of a partial segment resolves them twice. Skewed sizes repeat some reads.

**Test.** `PartialRowHeapTest`, `WideRowTest.readsSkewedValuesInSlices`, `PartAssemblerTest`.
