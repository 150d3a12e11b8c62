# A revoked role advances a serial through an earlier clone

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** After `REVOKE ALL`, a role filled its clone, and inserts into the source got 2200H.

**Cause.** The right to share a generator was checked only when the copy was created.

**Fix.** A write to a temporary table may call a generator of permanent tables only while the user may insert into one of them.

**Open.** A permanent copy, which needs `CREATE` on a schema, keeps the generator. Nothing records which permanent table is the source, so a check would also refuse the source's own writers. That needs a format change, which was not tried.

**Cost.** One pass over the catalog for each serial column of a written temporary table, except for superusers.

**Tests.** `PrivilegeCoverageTest.temporaryCopyLosesSharedGeneratorWithInsertPrivilege`. `SideEffectKnownIssuesTest.revokedRoleCannotExhaustSerialThroughPermanentClone` is expected to fail.
