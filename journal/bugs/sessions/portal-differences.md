# Portals differed from PostgreSQL

**Found by** two model-run testers of clients.

**Symptoms.** A bound query saw a DELETE that ran between its Bind and its Execute. A FETCH under a row limit advanced its cursor only by the batches
that were read. psycopg lost the error of a commit that answered Sync, and its connection stayed unusable.

**Cause.** A query started at Execute, a FETCH was lazy, and the last statement's result preceded the commit.

**Fix.** Bound queries start before any other statement runs. A cursor completes its last FETCH before the next. The error of a commit replaces the
last result unless that was already sent. Two smaller changes have no test: `RETURNING` prints in the zone of `SET LOCAL`, and a Query message is
discarded if a deferred Execute before it fails.

**Cost.** None.

**Test.** `ProtocolServerTest.boundQueryStartsBeforeLaterStatement` and `errorOfCommitReplacesUnsentResult`,
`RequestStateTest.partlyReadFetchAdvancesCursorByItsWholeCount`.
