# Loads skipped or refused ordinary files

**Found by** a model-run tester of connectors.

**Symptom.** A file of pzstd was read as text, and with `ON_ERROR ignore` listed as loaded without a row. Empty parts, compressed Parquet, JSON lines in UTF-16, a JSON array for an enum array, and a partition's missing serial value were refused. `wharf export` wrote an enum array as a string.

**Cause.** `FileFormat` knew one signature of each compression, and read JSON as UTF-8 only. The Parquet reader opened the compressed bytes. The command took each unknown type as text, and read defaults only from the partition.

**Fix.** The signatures include skippable frames and empty streams. JSON is transcoded, and compressed Parquet goes to a temporary file. Unknown array types are arrays of text, and a partition has its table's defaults. A recognized foreign format fails the statement under every `FORMAT`.

**Cost.** The encoding option now also applies to JSON files without a byte-order mark.

**Test.** `FileTransferTest.loadsCompressedAndEmptyParts`, `encodingAppliesToJsonLines`, `fileOfAnotherFormatIsNoRejectedRow`, `commandsTakeAnEnumArrayAsAList` and `partitionGetsTheDefaultsOfItsTable`.
