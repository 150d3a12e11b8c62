# A query string with role and table changes could apply by half

**Found by** a model's reading of the fix in [journal/bugs/storage/failed-request-stays-applied.md](../storage/failed-request-stays-applied.md).

**Symptoms.** With a storage failure injected after the manifest put, `CREATE ROLE r; GRANT ...; INSERT ...` got 40003. The row and the grant
were stored, and the role never existed.

**Cause.** Roles are in the shared catalog and tables in the database's log. The commit made two unrelated writes.

**Fix.** A two-phase commit whose decision is the database's commit; see [the manual](../../../docs/internals/ownership.md#changes-of-roles-and-tables).
The decision is a compare-and-swap on one entry of the database's access lists, so it survives the trimming of the log, and needs no new
kind of schema change. A backup takes the pending policy if its snapshot has the decision.

The first version missed a string whose only write is a final point write, which the combiner committed on its own. A model-run tester showed that
with two sessions that created the same role. A statement on roles or databases now disables combining for its transaction.

**Rejected.** Refusing such strings would break setup scripts, the manual's own example and `DROP OWNED BY r; DROP ROLE r`. No order of the two
writes is safe for both grants and revocations. The outcome of a transaction id can stay unknown, which would block all later changes of roles.

**Cost.** Such a string makes one more put and a few more reads, and these strings commit one at a time in the cluster. After a crash in the first
phase, the next change of roles waits 5 s. The policy and the access keys each have a new optional field.

**Test.** `PolicyCommitTest`, `BackupTest.includesAPendingPolicyOnlyIfItsDatabaseHasCommittedIt`.
