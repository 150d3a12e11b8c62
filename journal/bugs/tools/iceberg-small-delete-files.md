# pyiceberg could not read a table with few deleted rows in a file

**Found by** a model-run tester of connectors.

**Symptom.** A scan failed with "DecodeArrow of DictAccumulator for DeltaLengthByteArrayDecoder".

**Cause.** A column of fewer than 8 strings gets no dictionary, and was encoded as `DELTA_LENGTH_BYTE_ARRAY`. pyiceberg reads `file_path` of a position delete file into an Arrow dictionary, which does not support that encoding.

**Fix.** Position delete files use `PLAIN` instead. An existing one stays until the deleted rows of its data file change, or Iceberg is disabled and enabled again.

**Test.** `PagedLayoutTest.encodesStringsAsPlainOnRequest` checks the writer, and `IcebergTest` that Spark reads such files. No test runs pyiceberg.
