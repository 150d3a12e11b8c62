# An undecided change of a retention stopped garbage collection

**Found by** a model's review, as a suspicion.

**Symptom.** A node was killed during `ALTER DATABASE ... SET history_retention = ...; CREATE SCHEMA s`, and no client connected afterwards. The file of a dropped table was not deleted.

**Cause.** The collector skips a database whose retention may have been extended. Only readers of the access policy finish or abort such a change, and only sessions read it.

**Fix.** Every node also reads the policy every 30 s.

**Cost.** That read. An undecided change still stops its database's collection for the 10 minutes until it is aborted.

**Tests.** `DatabaseSettingFaultTest.idleNodeAppliesMissingSetting` and `idleNodeAbortsUndecidedRetentionSoThatCollectionResumes`.
