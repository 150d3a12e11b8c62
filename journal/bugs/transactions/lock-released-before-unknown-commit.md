# A commit applied after its lock had another holder

**Found by** a model-run tester of recorded histories. A model-run review of the documents found the case before `finalize-upgrade`.

**Symptom.** A link stalled with a `COMMIT` in it. The session got 40003 and lost its advisory lock. The next holder saw a free seat and booked it, and then the first commit applied too.

**Cause.** Only an eviction replaced the token of `LockFence`. At cluster format 2, even that was skipped.

**Fix.** A session whose commit is undecided abandons its locks instead of removing them: their entries get a holder that is never up. Whoever takes a lock next treats them like those of an evicted node, and replaces the token
first. 13aa3cd3 does the same with such entries, so no format changes. If the format has no fence, every lock is 55000.

A first version refused only a lock that an evicted node had held. That error came at the worst time, and the lock stayed unavailable until the upgrade was finalized.

Keeping the entries until the holder's own node has decided the commit was rejected, because that node is the one that cannot reach the owner.

**Cost.** One more commit for the next acquisition after a 40003. A release no longer removes the entries of evicted nodes.

**Test.** `UndecidedChangeTest.delayedCommitFailsOnceItsLockHasAnotherHolder`, `FormatGateTest.refusesLocksWithoutTheirFence`.
