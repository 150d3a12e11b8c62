# A domain's check counts as an input of a virtual column

**Found by** a model-run tester of generated columns.

**Symptom.** A `VIRTUAL` column cast to a domain whose check calls a function. Replacing that function rewrote the table or was 0A000. After `DROP CONSTRAINT`, `RESTORE TABLE` and `CLONE` of an earlier version were 0A000.

**Cause.** `VirtualColumns` compared all functions of the bound expression, including those that only a check calls.

**Fix.** The comparison binds both expressions without the checks of domains. Writes and rewrites still evaluate them.

**Test.** `StoredDefinitionTest.domainCheckIsNoInputOfAVirtualColumn`.
