# A numeric default escapes the cluster format version

**Found by** a model-run tester of the operator's tools.

**Symptom.** At format version 2, `ADD COLUMN x numeric DEFAULT 1e20` succeeded. After a rollback, reads of the column were XX000.

**Cause.** Only written rows were checked for large numerics, and not the value that a new column has in existing rows.

**Fix.** `SchemaFeatures` checks that value too, also in arrays.

**Cost.** None.

**Test.** `FormatGateTest`.
