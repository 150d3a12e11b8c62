# Writes in WITH and caught errors escaped two conflict rules

**Found by** a model-run tester of schema objects.

**Symptom.** Two blocks updated one row by key inside `WITH`, and both committed. A `SERIALIZABLE` block that caught 23503 committed a write skew.

**Cause.** Only a plain write tested that its rows were unchanged, and only 23505 counted as a read.

**Fix.** Each step of `CompoundRun` has that test. Errors 23503 and 23001 record the tables of the foreign keys, also in DDL and `SET CONSTRAINTS`.

**Cost.** More conflicts, as documented.

**Test.** `ConstraintConflictTest`.
