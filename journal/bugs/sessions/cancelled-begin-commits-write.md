# A cancelled write was committed

**Found by** a model-run tester of clients.

**Symptoms.** With pgjdbc and autocommit off, about one in 1,000 cancelled first statements of a transaction was stored, although the program got 57014 and rolled back.

**Cause.** The driver sends `BEGIN` as a separate request, and the statement without waiting. Since [a cancel request stays pending](cancel-between-statements.md), it could fail `BEGIN`,
and the statement then committed alone. No release has this bug.

**Fix.** A cancel request does not fail `BEGIN`, `ROLLBACK` or a savepoint statement. After a failed `SAVEPOINT`, the driver's `autosave` would undo the preceding statement too.
The request still applies to a later statement of the same request. This costs nothing, and no other fix was tried.

**Test.** `RequestStateTest.cancelRequestDoesNotFailTransactionControl`.
