"""Writes page-checksums.parquet, whose first page spans byte 400. Needs pyarrow."""

import pyarrow
import pyarrow.parquet

table = pyarrow.table({"a": range(100)})
pyarrow.parquet.write_table(table, "page-checksums.parquet", write_page_checksum=True, compression="none")
