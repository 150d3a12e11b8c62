# Spark found no row for a condition on a `uuid` column

**Found by** a model-run tester of connectors.

**Symptom.** `WHERE id = '<uuid>'` returned nothing, without an error.

**Cause.** Parquet orders the bounds of a uuid as unsigned bytes. Iceberg 1.12 compares the halves as signed numbers, and skips the row group.

**Fix.** A `uuid` column is published as `string`, which is also Spark's type for it. Omitting the bounds was rejected: existing files have them, and Iceberg applies its order to dictionaries too.

**Cost.** Every file of a published table with a `uuid` column is copied.

**Test.** `IcebergTest.filtersOnUuidsMatchWharf`.
