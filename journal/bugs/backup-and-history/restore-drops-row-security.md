# RESTORE TABLE turns off row security

**Found by** a model-run tester of the operator's tools.

**Symptom.** A dropped table returned without row security, also if it had been created again with its policies. After a new grant, each tenant read all rows.

**Cause.** Row security is part of the access list, which the restore replaced to remove the grants.

**Fix.** `PastReferences` selects the row security of the current table, or else that of the past version. Without one of its restrictive policies, a table gets none, and so shows no row.

**Cost.** None.

**Test.** `RestoreCompletenessTest`.
