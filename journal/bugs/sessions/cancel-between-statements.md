# A cancel request between statements was lost

**Found by** a model-run tester of clients.

**Symptoms.** A query string of 20,000 INSERTs ran on and committed in 5 of 8 attempts.

**Cause.** A cancel request marked only the current statement.

**Fix.** It stays pending until the query string or pipeline ends.

**Cost.** One atomic operation for each statement.

**Test.** `RequestStateTest.cancelRequestBetweenStatementsAppliesToTheNext`.
