# A restored marker id exhausts its sequence

**Found by** a model-run tester of restores.

**Symptom.** An `int` column took its default from a `bigint` sequence that had once had a `setval`, and one row had the id 2147483647. After `RESTORE TABLE`, inserts failed with 22003. With `MAXVALUE 9999` and the id 9999, they failed with 2200H.

**Cause.** `RestoredGenerators` [advances beyond the restored values](restore-repeats-ids.md). It ignores the limit of the sequence's type, but not that of the column's type or the sequence's own bound.

**Fix.** It ignores a value at the nearer of the two limits, unless that value directly follows the other restored ones.

**Test.** `RestoreCompletenessTest.restoredMarkerDoesNotExhaustItsSequence` and `sequenceDoesNotRepeatItsRestoredLastValue`.
