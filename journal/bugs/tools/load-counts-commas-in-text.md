# A bucket load refused a large text with many commas

**Found by** a model-run tester of the fixes of loads.

**Symptom.** One `text` value of 12 MB, half of it commas, gets 54000 on a heap of 1.2 GiB. 13aa3cd3 loaded it. The same tester saw 22P04 instead of 53200 when DuckDB lacked memory for a Parquet file, as at 13aa3cd3.

**Cause.** `MeteredInput` bounds the fields and elements of a row, since millions of them ended a node. It counts separator bytes without parsing, so also those in quoted text. `ParquetFile.locateError` reports any error as one of a column.

**Fix.** The readers report to an `ObjectMeter` what they are about to allocate: the fields of a CSV record outside quotes, and the elements of values for array and JSON columns. A lack of memory or disk space keeps its code.

**Cost.** In PostgreSQL's text and CSV formats, a task parses array and JSON values on its own thread.

**Test.** `FileTransferTest.loadsALargeTextWithManyCommas`, `refusesAValueWithMillionsOfElements` and `parquetPageThatExceedsTheMemoryIsNoDataError`.
