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

Uncommitted rows have no stable ids, so `KeptOrphans` followed them by their values. If one statement updated an old and a new orphan with one key, it could not tell which was which, and refused the commit after the new one was removed.
A model-run developer found that it also accepted the new one, if that statement gave the old one the other's values or primary key, as `SET id = id + 1` can. `AssignedKeys` now pairs the two versions of each updated orphan.
Adding or dropping a column also changed the values by which a row was known, so that its removal was missed. The rows are now hashed again after such DDL, and any that has the key then counts as possibly old.

A model-run tester of that fix found three more failures. The changes of a partial row omit its inherited values, so on a wide table without a primary key the pairs did not match, and a new orphan committed.
`RENAME COLUMN` made every row with the key a possible old orphan, and so did a delete and reinsert in `WITH`, after which a valid commit was refused. A developer found that `ON CONFLICT DO NOTHING` in `WITH` could replace an old orphan.
The common cause was that the check trusted a count, which each step estimated. The counts are gone: a row is exempt only if `KeptOrphans` has its hash, and a hash enters only in place of an old orphan's.
`OrphanChanges` records the updates and removals of orphans for each write, including those of referential actions. A change that is missed now ends an exemption instead of passing it to another row.
DDL that moves no row maps each hash to its successor. After a rewrite, the rows with a key stay exempt only if all of them were; PostgreSQL refuses such DDL while a check is pending.

**Difference.** PostgreSQL checks a row again if its transaction has already written it, and so refuses the second update of an old orphan. Wharf accepts it, as both do in separate transactions. No new orphan results.

**Cost.** In a transaction, a write that replaces rows under a deferrable `NOT VALID` key searches their parents twice more, and a catch-up whose changed rows include an orphan runs it again whole. An `UPDATE`, `MERGE` or upsert of such a table reads the old keys, and is not distributed. So does a referential action on it. The check of a transaction that keeps an orphan reads the keys of its rows twice.

**Test.** `KeptOrphanTest`, which includes random blocks against a model, `ConstraintConflictTest.notValidKeyAcceptsOnlyTheOldOrphans` and `deferredNotValidKeyAcceptsOnlyTheOldOrphans`, and its `catchUpBesideAnOldOrphan` tests.
