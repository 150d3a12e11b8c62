# A reconnect after ALTER PUBLICATION reports a reverted publisher

**Found by** a model-run tester of subscriptions.

**Symptom:** A transaction was open while `ALTER PUBLICATION` added its table or removed a row filter. The connection ended after Wharf had committed it, and before the next status message. The subscription stopped for good with "the publisher has returned to a state before the applied position". Seen with PostgreSQL 16 and 18.

**Cause:** The publisher sends that transaction only because a later change has filled its cache of publications. A new stream that starts at the transaction omits it, while `ChangeReader` expects its repetition. `SubscriptionRun` waives that check only during a switch of publications.

**Fix:** A stream may omit the last applied transaction if a publication is newer than the slot's position, and the publisher started before that transaction and has never replayed a log. Such a server has not been restored or promoted since. Any other transaction before the applied position still stops the subscription.

**Remaining limits:** The false stop remains if the publisher has restarted since that transaction, is a standby, or last started with a recovery. It also remains if the change only removed a table from the publication.
A cold copy of the publisher that already ran at that transaction passes for the original if it also has a recent publication, has passed the applied position, and has no published transaction in the verified range.

**Test:** `PublicationSwitchTest.reconnectsAfterATransactionThatWasOpenWhileItsPublicationChanged`; `SubscriptionIntegrityTest.stopsIfThePublisherReturnsToABackupAndChangesItsPublication` shows that a restore is still noticed.
