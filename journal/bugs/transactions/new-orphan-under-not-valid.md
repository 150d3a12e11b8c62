# A NOT VALID foreign key accepted a new orphan

**Found by** a model-run tester of schema objects.

**Symptom.** One statement gave an old orphan's key to another row.

**Cause.** The check compares snapshots, and matched old and new orphans by key.

**Fix.** `AssignedKeys` reads from the changes which rows get a key without a parent. Matching by primary key was rejected, since a table may have none or change it.

A deferred check saw only the snapshots around the transaction, so one statement could remove an old orphan and another store a new one. Recording each deferred orphan was rejected, since a load of
children before their parents would exceed the heap. Instead, `KeptOrphans` counts by key the uncommitted versions of old orphans, and the check accepts no more than those. The counts
are part of the workspace, so savepoints and reruns restore them. This also exempts the rows that a transaction stores before it adds the constraint, which were refused.

A model-run tester of this fix found that any kept orphan made each catch-up run the statement again whole, so that a bulk `UPDATE` got 40001 beside updates of other rows. A recomputation now keeps the counts
if no row that differs is an orphan. Its tests showed that the check after a catch-up still matched by key, and accepted a new orphan if a concurrent commit had removed an old one. It now tests the counts too.

**Limit.** Uncommitted rows have no stable ids. In a table without a primary key, if one statement updates an old and a new orphan with one key and a later one removes only the new one, the commit is refused.

**Cost.** In a transaction, a write that replaces rows under a deferrable `NOT VALID` key searches their parents once more, and a catch-up whose changed rows include an orphan runs it again whole. An `UPDATE`, `MERGE` or upsert of such a table reads the old keys, and is not distributed.

**Test.** `ConstraintConflictTest.notValidKeyAcceptsOnlyTheOldOrphans` and `deferredNotValidKeyAcceptsOnlyTheOldOrphans`, and its `catchUpBesideAnOldOrphan` tests.
