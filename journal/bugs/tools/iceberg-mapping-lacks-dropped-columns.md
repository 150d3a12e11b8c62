# pyiceberg could not read a table after `DROP COLUMN`

**Found by** a model-run tester of clients.

**Symptom.** A scan failed with "Could not find field with name: c2".

**Cause.** Shared files keep the dropped column, and pyiceberg needs each of a file's columns in the name mapping.

**Fix.** The mapping includes the dropped columns of shared files, with their nested fields.

**Cost.** None.

**Test.** `IcebergTest.nameMappingCoversDroppedColumnsOfSharedFiles`.
