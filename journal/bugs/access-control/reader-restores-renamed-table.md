# A reader restored a renamed table, and owned the result

**Found by** a model-run tester of access control.

**Symptom.** A role with `SELECT`, and `CREATE` on the schema, restored another role's table under its former name.

**Cause.** That restore creates a table, so it was checked like a clone.

**Fix.** A restore needs ownership of its source if that still exists.

**Cost.** None.

**Test.** `OwnerRightsTest.restoreUnderAFormerNameNeedsOwnership`.
