# ATTACH PARTITION reports another column order as a type mismatch

**Found by** a model-run tester of clients.

**Symptom.** A table with the right columns in another order got 42804. PostgreSQL attaches it.

**Cause.** `PartitionBinder` had one error for all differences.

**Fix.** It is 0A000, like other valid SQL that Wharf lacks.

**Cost.** None.

**Test.** `UserObjectSemanticsTest.partitionWithAnotherColumnOrderIsUnsupported`.
