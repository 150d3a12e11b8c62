# The manual says to repeat a JDBC batch that is partly committed

**Found by** a model-run tester of clients.

**Symptom.** At a planned restart, an autocommit `executeBatch` got 57P01 with 255 of 2,000 rows committed. Repeating it, as the manual advised, would have duplicated them.

**Cause.** pgjdbc sends a Sync after every 255 statements, so the batch is several transactions. The server cannot tell them from separate calls.

**Fix.** The manual says to run a batch in a transaction, or to resume it by its update counts.

**Cost.** None.

**Test.** None, since only the manual changed.
