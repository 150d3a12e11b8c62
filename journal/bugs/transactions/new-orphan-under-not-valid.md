# A NOT VALID foreign key accepted a new orphan

**Found by** a model-run tester of schema objects.

**Symptom.** One statement gave an old orphan's key to another row.

**Cause.** The check compares snapshots, and matched old and new orphans by key.

**Fix.** `AssignedKeys` reads from the changes which rows get a key without a parent. Matching by primary key was rejected, since a table may have none or change it.

**Still open.** A deferred check sees only the snapshots around the transaction, and matches by key. Recording each deferred orphan was rejected, since a load of
children before their parents would exceed the heap. Recording the old orphans that a transaction gives up should work, and was not built. See `WriteKnownIssuesTest`.

**Cost.** An `UPDATE`, `MERGE` or upsert of such a table reads the old keys, and is not distributed.

**Test.** `ConstraintConflictTest.notValidKeyAcceptsOnlyTheOldOrphans`.
