# A write that ROLLBACK TO had undone failed the commit

**Found by** a model's reading of the code, and shown with a test.

**Symptoms.** A user lost a role during a transaction. The commit got 42501 for a write that the transaction had rolled back.

**Cause.** The checks of roles that a commit repeats were not part of a savepoint.

**Fix.** A rollback removes the checks that were added after its savepoint.

**Cost.** None.

**Test.** `PrivilegeCoverageTest.commitChecksRolesOnlyForWritesThatRemain`.
