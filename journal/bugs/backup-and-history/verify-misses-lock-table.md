# verify misses a damaged lock table

**Found by** a model-run tester of the operator's tools.

**Symptom.** Advisory locks failed with XX001, while `verify` reported no problems.

**Cause.** The lock table was not in the verifier's list of objects.

**Fix.** It is now.

**Cost.** One read for each database.

**Test.** `StorageVerifierTest.reportsADamagedLockTable`.
