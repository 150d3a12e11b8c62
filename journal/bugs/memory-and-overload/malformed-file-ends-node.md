# A malformed file ended the node that loaded it

**Found by** a model-run tester of access control. A model-run review of the documents named the native decoder, and the model that fixed it found the CSV and gzip cases.

**Symptom.** A Parquet file of 45 bytes, or a CSV line with millions of fields, ended the node with an `OutOfMemoryError`. Other damaged footers gave XX000, or showed a path on the node.

**Cause.** Thrift allocates each list at its declared size, and the schema was read recursively without a limit. DuckDB's decoder ran in the node's process too. A line was charged by its bytes, although a short field takes 28 times as much heap. The gzip library buffers a header of any length.

**Fix.** The node parses no Parquet: a `ParquetWorker` process does, for one task at a time, and the node meters its responses. Footers have limits on lengths and depth, and any failure to read a file is 22P04. `MeteredInput` also charges separators, and `GzipStream` limits headers.

**Cost.** Each concurrent Parquet task needs a JVM, with up to 512 MiB of heap beside DuckDB's memory. The first load after 60 s waits for its start, and each batch crosses a pipe. A Parquet row now has the size limit of a line.

**Test.** `FileTransferTest.malformedFooterIsADataError`, `damagedParquetFileLoadsOrGetsADataError`, `crashOfTheParquetDecoderFailsOnlyItsStatement`, `lineWithMillionsOfFieldsDoesNotExhaustTheHeap` and `refusesGzipHeaderWithoutAnEnd`.
