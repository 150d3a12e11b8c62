# An applied commit was reported as 53200 or XX000

**Found by** model-run testers of resource exhaustion and of queries.

**Symptoms.** An INSERT got 53200 while its `RETURNING` rows were encoded, or when another session exhausted the heap, and its row was stored.

**Cause.** The connection reported each failure alike, whether or not a commit had been sent.

**Fix.** The session sets a flag before it starts a commit. Only a refusal, the next statement or ReadyForQuery clears it. While it is set, the
connection turns every failure into 40003. A catch block around the commit would not do, because its own allocations can fail. A failure while
withheld results are written closes the connection.

**Cost.** An internal error during a catch-up is 40003 although nothing was applied. These errors have no transaction id.

**Test.** `ProtocolServerTest.failureAfterCommitIsUnknownOutcomeUntilNextStatement`.
