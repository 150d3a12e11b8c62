# VACUUM and ANALYZE fail as a query of their table would

**Found by** a model-run tester of the operator's tools.

**Symptom.** `ANALYZE`, `VACUUM` and `VACUUM FULL` were 55000 for an unpopulated materialized view, and 42501 for the owner of a table with `FORCE ROW LEVEL SECURITY` under `row_security = off`.

**Cause.** They resolved each target by preparing `SELECT 1 FROM` it.

**Fix.** `Binder.resolveScannedTableIds` binds that query as a definition, which selects no policy and needs no rows.

**Test.** `UserObjectSemanticsTest.housekeepingDoesNotReadItsTarget`.
