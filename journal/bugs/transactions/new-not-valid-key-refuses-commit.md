# COMMIT refused rows that preceded a NOT VALID key of the same transaction

**Found by** a model-run tester of transactions.

**Symptom.** A block deleted a parent, added a deferred `NOT VALID` key, and inserted a valid child. Its `COMMIT` was 23503 for the deleted key. So was that of a block which
had deferred a check, dropped that key, inserted an orphan, and added a `NOT VALID` key that is not deferrable. PostgreSQL commits both.

**Cause.** The deferred check compares with the transaction's base, which precedes the constraint. `KeptOrphans` exempted the earlier rows of the child, but not the earlier removals from the parent.
`DeferredChecks` identifies a key by its columns, so the new key inherited the pending check of the dropped one.

**Fix.** When a constraint is added, `KeptOrphans` records the keys that the parent has lost so far, and the check skips their committed children. A pending check ends if its key was dropped and no
key on those columns has been deferrable since, unless a statement ran in the role `replica`. Both facts are part of the workspace, so savepoints and reruns restore them.

**Still open.** The record is on the heap, so it holds 100,000 keys, and a further one that has a child is still 23503. Comparing with the parent as it was at `ADD FOREIGN KEY` would need no record.
That was rejected: after a rebase it lacks the concurrently inserted keys, so their deletion would leave new orphans.

**Difference.** A pending check also applies to a key that the same `ALTER TABLE` adds in place of the dropped one. PostgreSQL refuses that DDL while a check is pending.

**Cost.** Adding a deferrable `NOT VALID` key in a block reads the keys that the block has removed from the parent.

**Test.** `KeptOrphanTest.newConstraintExemptsOnlyEarlierChanges`. `SharedDataTest.notValidKeyExemptsAnyNumberOfEarlierDeletes` is expected to fail.
