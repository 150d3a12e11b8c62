# Small writes grew to hundreds of megabytes at their commit

**Found by** a model-run stress tester.

**Symptom.** `ADD COLUMN` and `UPDATE` in one transaction ended the writer, or sent 1 GB to the owner. An update of unflushed rows that had gained
long defaults ended the owner. So did the checkpoint of updates that assigned different columns of 1,590.

**Cause.** A write was admitted as inline by the values that it stored. The commit and the owner then added inherited and missing values, and
the columnar form has each column that any row stores for all rows.

**Fix.** Before each commit, `InlineExpansion` measures that growth. Beyond 32 MiB for the transaction, it uploads the rows as files of complete rows. A
partial chunk is sealed before its columnar form would exceed 32 MiB. The owner refuses a commit that alone exceeds both its limit and 96 MiB.

**Cost.** Such a commit writes all columns, and uploads them again after each conflict. Updates of many different columns make more and smaller chunks. During a rolling
upgrade, a writer of the earlier release can still make the owner complete such rows.

**Test.** `PartialRowHeapTest`, `MemoryChunkLimitTest`.
