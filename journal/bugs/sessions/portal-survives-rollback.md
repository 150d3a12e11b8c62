# A portal returned rolled-back rows

**Found by** a model-run tester of sessions.

**Symptoms.** With a fetch size, pgjdbc read all rows of an INSERT after a rollback to the savepoint before it. PostgreSQL gives 34000.

**Cause.** A rollback to a savepoint closed only declared cursors.

**Fix.** It also closes the portals that were bound after the savepoint.

**Cost.** None.

**Test.** `ExtendedProtocolTest.rollbackToSavepointClosesOnlyLaterPortals`.
