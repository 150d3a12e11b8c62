# A deferred NOT VALID key accepts the deletion of an old orphan's uncommitted parent

**Found by** a model-run tester of foreign keys.

**Symptom.** Under a deferred `NOT VALID` key, a block inserts the parent of an old orphan and deletes it again. It commits, where PostgreSQL gives 23503.
The child was an orphan before the block too, so the block adds none.

**Cause.** The deferred check compares the transaction's base with its result, and both lack the key.

**Still open.** No fix was tried. It needs a record of the parent keys that each statement removes, which savepoints and catch-ups must maintain.
A [similar record](new-not-valid-key-refuses-commit.md) let new orphans commit, and was reverted.
`ReferenceChecker.checkRemovedNewKeys` could check each such statement's snapshot at the commit instead. That retains one snapshot for each statement, past catch-ups that release their files, for a case that stores no new orphan.

**Test.** `SharedDataTest.deferredKeyRefusesToDeleteTheUncommittedParentOfAnOldOrphan` is expected to fail.
