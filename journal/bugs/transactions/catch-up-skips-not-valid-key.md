# A catch-up skipped the checks and actions of a NOT VALID foreign key

**Found by** a model-run tester of transactions.

**Symptom.** One session repaired an old orphan while another had an open bulk write, which then caught up and committed a new orphan.
If the repair changed or deleted the child, a `MERGE` or upsert stored its key again. If it inserted the parent, a `DELETE` removed that without its action or check.

**Cause.** The check after a catch-up compared the previous result with the new one. That suffices only if the previous result has no orphans.
On the child's side, the new orphan counted as a version of the discarded one. On the parent's side, both results lacked the key, so it did not count as removed.
The deferred check had the second gap even after a complete rerun, which the tests of the fix showed.

**Fix.** A recomputation records its `AssignedKeys`, as a complete run does. `ReferenceChecker.checkRemovedNewKeys` searches the children of each key that the parent
has gained since the last round and that the result lacks. If either check fails in a recomputation, the statement runs again whole, and so runs its actions or reports the error.

**Rejected.** Running each write on such a table again whole is simpler, but a long job beside ingest would get 40001 until the key is validated.

**Cost.** Under a `NOT VALID` key, each round reads the old keys of its recomputed child rows, or looks up the keys of the parent's concurrently changed rows. Valid keys have no cost.

**Test.** `ConstraintConflictTest.catchUpRefusesToRestoreADeletedOrphan`, `catchUpRefusesToRemoveTheNewParentOfAnOrphan` and `catchUpDeletesTheChildrenOfANewParent`.
`catchUpUnderANotValidKeyKeepsUnaffectedChanges` shows that other catch-ups still compute only the changed keys.
