# Updates without a key reset local columns and inserted missing rows

**Found by** a model-run review of the documents, and a model-run tester of connectors.

**Symptom:** Additional columns returned to their defaults, a row that Wharf lacked appeared, and deleting one of a million equal rows failed forever.

**Cause:** An update was an independent delete and insert, and the delete returned all equal rows.

**Fix:** `KeylessChanges` follows each row through a batch. `KeylessTable` updates it in place, or counts the equal rows and streams the surplus back. A first version updated every table in place, which needs more statements for each batch.

**Cost:** With additional columns, a batch scans the table up to five times.

**Test:** `SubscriptionIntegrityTest.keepsTheLocalColumnsOfRowsWithoutAKey` and `deletesOneOfManyEqualRows`.
