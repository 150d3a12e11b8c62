# `wharf load` stored superseded and damaged Parquet rows

Found by a model-run tester of clients. Both loads exited with 0.

| Input | Cause | Fix |
|---|---|---|
| One partition of a Delta Lake table, with files that the table's log had removed | The loader looked for a log only in and below its argument | It also looks above it. A single file that is named explicitly still loads |
| A flipped bit in a page that has a checksum | DuckDB does not verify page checksums | `PageChecksums` verifies them first |

Cost: a file with checksums is read twice. Other files cost one page header for each column chunk.

Tests: `LoadExactnessTest.refusesPartitionOfDeltaTable` and `verifiesPageChecksums`.
