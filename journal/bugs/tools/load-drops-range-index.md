# `wharf load` dropped the key of a pandas file

**Found by** a model-run tester of clients.

**Symptoms.** A file of `frame.set_index("id").to_parquet(...)` loaded with serial values or NULLs as its ids, and the command exited with 0. With a gap in the ids, it loaded correctly.

**Cause.** pandas stores an index of evenly spaced integers only as a start, stop and step in the file's metadata, which the loader ignored.

**Fix.** A named range index is a column like any other. An unnamed one is only a row number, and stays ignored. If the range's length differs from the row count, as in a partitioned
dataset, the values are not in the file, and it is refused.

**Cost.** Such a file is scanned by one thread. If the table lacks the index's column, the load now needs `--skip-column`.

**Tests.** `loadsNamedRangeIndexOfPandas` and `refusesPartOfPandasFrameWithoutItsIndex` in `LoadExactnessTest`.
