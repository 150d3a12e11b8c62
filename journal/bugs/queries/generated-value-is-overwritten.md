# Unrelated writes overwrite a stored generated value

**Found by** a model-run design review.

**Symptom.** After `CREATE OR REPLACE FUNCTION`, an update, upsert, foreign key action or type change of another column gave old rows the new result.

**Cause.** Each written row computed all generated columns.

**Fix.** A stored column that calls a user-defined function is computed only for new rows, and if the statement assigns it or an input.

**Cost.** None.

**Test.** `FunctionBodyTest.storedValueChangesOnlyWithItsInputs`.
