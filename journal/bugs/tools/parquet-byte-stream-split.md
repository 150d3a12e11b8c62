# The manual omitted a limit of BYTE_STREAM_SPLIT

**Found by** a model-run tester of Parquet writers.

**Symptom.** A valid file with `BYTE_STREAM_SPLIT` on a fixed-length column is refused with 22P04, and the manual listed no such limit.

**Cause.** DuckDB decodes that encoding only for FLOAT, DOUBLE, INT32 and INT64.

**Fix.** None in the code: the file is still refused. The error already names the column and the encoding, and `docs/guides/clients.md` now states the limit.

**Test.** `ParquetFileTest.namesTheColumnAndItsUnsupportedEncoding`.
