# FETCH ignored statement_timeout

**Found by** a model-run tester of the core.

**Symptoms.** A FETCH of 3 million rows took 2.3 s despite a timeout of 50 ms.

**Cause.** A cursor or portal used the timeout with which it had started.

**Fix.** Each read uses the session's current timeout.

**Cost.** None.

**Test.** `RequestStateTest.cursorUsesCurrentTimeout`.
