# pgjdbc could not end a block

**Found by** a model-run tester of clients.

**Symptoms.** While another session held the node's heap for prepared statements, a connection's first `rollback()` or `commit()` got 53000, and its block stayed open and failed.

**Cause.** pgjdbc prepares them as named statements, which all counted against that limit.

**Fix.** Four such statements of each connection are exempt.

**Cost.** About 1 kB for each connection outside the limit.

**Test.** `ProtocolServerTest.firstNamedTransactionStatementsNeedNoHeap`.
