# TRUNCATE and DROP TABLE freed nothing on full storage

**Found by** a model-run review of the manual, and then shown on storage nodes with small disks.

**Symptom.** After ingest had filled storage, TRUNCATE of a table of 46 MB freed nothing in 100 s.

**Cause.** Files are deleted only after the next checkpoint. It holds the unflushed rows of the other tables, in chunks that storage refused like any blob.

**Fix.** Checkpoints may use the reserve down to an eighth, which is below the limit of log entries and above that of metadata. A refused checkpoint deletes its chunks, or each
attempt would use up the space that the next needs. Splitting chunks into records of 64 KiB was rejected: it changes the format, and RocksDB frees their space late.

**Cost.** The reserve fills sooner under ingest. Changed unflushed rows above an eighth of the reserve still need more space, or the TRUNCATE of their tables.

**Tests.** `FullStorageTest.truncateFreesSpaceBesideUnflushedRows`, `CollectionProgressTest.aCheckpointThatFullStorageRefusesDeletesItsChunks`.
