# A small node cannot take over unflushed partial rows

**Found by** a model-run review of the documents. It is open.

**Symptom.** The only remaining node has a much smaller heap than the failed owner, whose unflushed partial rows exceed that node's limit. The database has no owner until a larger node starts.

**Cause.** A last resort spills only chunks of complete rows. Partial rows are boxed objects that later versions share, and have no form on disk.

**Fix.** None was tried, for lack of time. A spilled form would need each reader of `PartialRowList` to reload it.

**Test.** `FollowerHeapTest.smallNodeBoundsItsPartialRowsAfterTakeover`, a known issue.
