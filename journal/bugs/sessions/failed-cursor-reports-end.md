# A failed cursor reported the end of its rows

**Found by** three model-run testers.

**Symptoms.** After a FETCH had failed and the client had rolled back to a savepoint, the next FETCH returned `FETCH 0`.

**Cause.** A failure closed the stream, and a closed stream was empty.

**Fix.** A cursor whose read has thrown gives 55000, as in PostgreSQL, and does not outlive its transaction. A failed query stream repeats its error.

**Cost.** None.

**Test.** `FailedRequestTest.failedCursorReportsNoEndOfRows`.
