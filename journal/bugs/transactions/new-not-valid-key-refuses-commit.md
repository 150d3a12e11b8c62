# COMMIT refused rows that preceded a NOT VALID key of the same transaction

**Found by** a model-run tester of transactions.

**Symptom.** A block deleted a parent, added a deferred `NOT VALID` key, and inserted a valid child. Its `COMMIT` was 23503 for the deleted key. So was that of a block which
had deferred a check, dropped that key, inserted an orphan, and added a `NOT VALID` key that is not deferrable. PostgreSQL commits both.

**Cause.** The deferred check compares with the transaction's base, which precedes the constraint. `KeptOrphans` exempts the earlier rows of the child, but not the earlier removals from the parent.
`DeferredChecks` identifies a key by its columns, so the new key inherited the pending check of the dropped one.

**Fix of the second case.** A pending check ends if its key was dropped and no key on those columns has been deferrable since, unless a statement ran in the role `replica`.

**Difference.** A pending check also applies to a key that the same `ALTER TABLE` adds in place of the dropped one. PostgreSQL refuses that DDL while a check is pending.

**Still open.** The first case. A model-run tester of foreign keys found that it also occurs if only a catch-up makes the earlier `DELETE` remove a referenced key. `ReferenceChecker.checkCatchUp` does not know the order of
the statements either. Its [check of new parent keys](catch-up-skips-not-valid-key.md) extends this error to a concurrently inserted parent of an old orphan; that check stays, because it prevents new orphans.
Committing before `ADD FOREIGN KEY` avoids the error.

**Failed attempt.** When a constraint was added, `KeptOrphans` recorded the keys that the parent had lost so far, and the check skipped their committed children. The same tester showed that a key stayed exempt after
the block had inserted it again, so a later `DELETE` or `UPDATE` committed an orphan. That is worse than a false 23503, so it was reverted. The record also held only 100,000 keys, and the check after a catch-up ignored it.

**Rejected.** Comparing with the parent as it was at `ADD FOREIGN KEY` needs no record. After a rebase, however, that version lacks the concurrently inserted keys, so their deletion would leave new orphans.

**Test.** `KeptOrphanTest.newConstraintExemptsOnlyEarlierChanges`, whose cases that reload the parent fail with that attempt.
`SharedDataTest.notValidKeyExemptsAnEarlierDelete` and `notValidKeyExemptsAnEarlierDeleteAfterACatchUp` are expected to fail.
