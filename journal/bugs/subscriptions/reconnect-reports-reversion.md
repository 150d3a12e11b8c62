# A reconnect after ALTER PUBLICATION reports a reverted publisher

**Found by** a model-run tester of subscriptions.

**Symptom:** A transaction was open while `ALTER PUBLICATION` added its table or removed a row filter. The connection ended after Wharf had committed it, and before the next status message. The subscription stopped for good with "the publisher has returned to a state before the applied position". Seen with PostgreSQL 16 and 18.

**Cause:** The publisher sends that transaction only because a later change has filled its cache of publications. A new stream that starts at the transaction omits it, while `ChangeReader` expects its repetition. `SubscriptionRun` waives that check only during a switch of publications.

**Still open.** No fix has been tried.

**Test:** `SubscriptionKnownIssuesTest.reconnectsAfterATransactionThatWasOpenWhileItsPublicationChanged`.
