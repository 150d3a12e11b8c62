# LOCK TABLE locked a table that had lost its name

**Found by** a model-run tester of concurrency.

**Symptom.** A session waited for `LOCK TABLE t` while the holder replaced `t` by renaming. A third session then got the lock on the new `t` too.

**Cause.** The names were resolved only before the wait. With a fixed snapshot, the commit compared only the rows of a locked table.

**Fix.** `LockCommands` resolves the names again after each wait, and a commit also compares the locked tables' definitions.

**Cost.** One more read of the head for each `LOCK TABLE`.

**Test.** `LockTest.waiterLocksTheTableThatHasTheNameAfterItsWait`.
