# A late constraint error showed hidden columns

**Found by** a model-run tester of access control.

**Symptom.** After `SET LOCAL ROLE`, the violation of a catch-up or of a deferred foreign key had the whole row or key. So had `CREATE UNIQUE INDEX` under `FORCE ROW LEVEL SECURITY`.

**Cause.** The detail was redacted for the current role, which the end of the transaction had already reset. The error for an existing duplicate did not name its table, so it was never redacted.

**Fix.** `ViolationReaders` keeps the roles that have written in the transaction, and each must be allowed to read the table. The error names its table.

**Cost.** In a transaction that writes under several roles, the least privileged one decides for all errors.

**Test.** `HiddenValueTest`.
