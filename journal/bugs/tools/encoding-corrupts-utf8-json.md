# `ENCODING` corrupted the UTF-8 JSON files of a mixed load

**Found by** a model-run tester of the fixes of loads, before their release.

**Symptom.** A prefix had a windows-1252 CSV file and a UTF-8 JSON file. With `ENCODING 'windows-1252'`, the second stored `MÃ¼ller`.

**Cause.** The option had just begun to apply to JSON lines. The test for UTF-8 read only the signature `{"`, which is the same in both encodings.

**Fix.** `AmbiguousJsonInput` passes ASCII on, and decides at the first other byte, from the 4 KiB that follow.

**Cost.** Such a load scans the ASCII start of each JSON file twice.

**Test.** `FileTransferTest.encodingOfOtherFilesLeavesUtf8JsonLinesUnchanged`.
