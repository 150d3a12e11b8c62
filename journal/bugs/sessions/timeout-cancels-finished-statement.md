# statement_timeout cancelled a finished statement

**Found by** a model-run tester of clients.

**Symptoms.** A pipeline whose client waited before its Sync failed with 57014.

**Cause.** The timer ran until the next statement, and the commit resumed the cancelled one.

**Fix.** The timer stops when the statement ends, and starts again if the commit runs a statement again.

**Cost.** The commit at Sync has a timeout of its own.

**Test.** `RequestStateTest.timeoutIgnoresFinishedStatement`.
