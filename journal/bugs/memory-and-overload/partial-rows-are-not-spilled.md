# A small node could not take over unflushed partial rows

**Found by** a model-run review of the documents.

**Symptom.** The only remaining node had a much smaller heap than the failed owner, whose unflushed partial rows exceeded that node's limit. The database had no owner until a larger node started.

**Cause.** A last resort spilled only chunks of complete rows. Partial rows are boxed objects, and had no form on disk.

**Fix.** A partial chunk spills its keys like a complete one, and its rows in pages of 128, in the encoding of commits. Only the list of its base files stays in the heap.
`PartialRowList.get` decodes a page on demand and holds it weakly, so no reader changed. Pages are small because the replay of a commit reads the previous version of each
updated row. The columns that queries resolve count as rows that were read back.

This does not concern followers, so it does not explain why `bench mixed --profile wide` once filled a dashboards node's heap of 2.5 GB. One run with 500,000 rows on 4 cores reached a quarter of the
ingest rate and did not reproduce that: the largest sample of the live heap was 971 MiB, of which the pool knew about 660.
Three later runs had 200,000 rows, 0.3x and a dashboards heap of 640 MB, on 4 contended cores. No node ran out of heap, and the largest sample of the live heap was 376 MB, over half of it byte arrays.
In the two that finished, dashboards stalled for 47 and 75 s from about the 30th second, and ingest from the start. Those runs do not separate a lack of cores from allocation stalls, so the cause is still unknown, and it has no test.

**Cost.** Reads of spilled partial rows decode them again after each major garbage collection, until the rows are flushed.

**Test.** `FollowerHeapTest.smallNodeBoundsItsPartialRowsAfterTakeover`. `PartialRowModelTest` compares spilled states with complete rows.
