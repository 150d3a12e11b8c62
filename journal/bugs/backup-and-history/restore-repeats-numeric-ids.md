# RESTORE TABLE repeats the ids of a numeric column

**Found by** a model-run tester of restores.

**Symptom.** After `TRUNCATE`, a `setval` to 1 and `RESTORE TABLE`, a `numeric` column with a `nextval` default got the restored ids again.

**Cause.** `IntegerExtremes` finds the largest value only in `smallint`, `integer` and `bigint` columns, so the sequence is not [advanced](restore-repeats-ids.md).

**Fix.** It also reads the integers in columns of the other number types and of string types.

**Cost.** A string column is read whole.

**Test.** `RestoreCompletenessTest.generatorSkipsRestoredValuesAfterAReset`.
