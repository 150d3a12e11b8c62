# RESTORE TABLE repeated ids that a domain's default generates

**Found by** a model-run tester of the operator's tools.

**Symptom.** A column had a domain with `DEFAULT nextval('s')`. After `TRUNCATE`, `setval`, a restore and 50 inserts, 150 rows had 100 ids.

**Cause.** The restore looked for the sequence only in the column's own default.

**Fix.** Inserts and restores find the default in one way, `SchemaCatalog.findDefaultSql`, which follows nested domains.

**Test.** `RestoreCompletenessTest.generatorSkipsRestoredValuesAfterAReset`.
