# A refused savepoint undid an acknowledged write

**Found by** a model-run tester of the fixes. The limit on savepoints had caused it, so no release has it.

**Symptoms.** With pgjdbc's `autosave=always`, a long transaction lost one `INSERT` for each 53000, and committed.

**Cause.** The driver gives all its savepoints one name, and rolls back to that name after any error. When the savepoint itself was refused, the name meant the one before the previous statement.

**Fix.** A rollback to the refused name is 3B001, so the block stays failed. Creating the savepoint despite the error was rejected: a client that means the earlier one would keep too much.

A model-run tester of this fix found that the driver's `commit()` then returned normally, with nothing stored. `COMMIT` now gets the error too.

**Cost.** Such a client must repeat its transaction.

**Test.** `SessionHeapTest.refusedSavepointHidesEarlierOneOfItsName`.
