# A bucket load refuses a large text with many commas (open)

**Found by** a model-run tester of the fixes of loads.

**Symptom.** One `text` value of 12 MB, half of it commas, gets 54000 on a heap of 1.2 GiB. 13aa3cd3 loaded it. The same tester saw 22P04 instead of 53200 when DuckDB lacked memory for a Parquet file, as at 13aa3cd3.

**Cause.** `MeteredInput` bounds the fields and elements of a row, since millions of them ended a node. It counts separator bytes without parsing, so also those in quoted text. `ParquetFile.locateError` reports any error as one of a column.

**Options.** None was built. The parsers could count fields and elements themselves. The limit stays, because the crash was worse.

**Test.** `FileTransferTest.loadsALargeTextWithManyCommas` is expected to fail. The wrong code has no test.
