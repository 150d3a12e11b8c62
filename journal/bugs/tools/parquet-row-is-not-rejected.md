# A NUL character or a NaN failed a load despite `ON_ERROR ignore`

**Found by** a model-run tester of clients.

**Symptom.** One Parquet string with U+0000 gave 22P05, and one NaN for a `numeric` column 0A000.

**Cause.** The JSON text of the rejected row could not hold the character. Only errors of class 22 counted as bad values.

**Fix.** The row's text has U+FFFD instead, and 0A000 from the conversion of a value rejects its row. A string that is not UTF-8 still counts as a damaged file.

**Cost.** None.

**Test.** `FileTransferTest.rejectsParquetRowsWithNulOrNan`.
