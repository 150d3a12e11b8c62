# A reconnect after ALTER PUBLICATION reports a reverted publisher

**Found by** a model-run tester of subscriptions.

**Symptom:** A transaction was open while `ALTER PUBLICATION` added its table or removed a row filter. The connection ended after Wharf had committed it, and before the next status message. The subscription stopped for good with "the publisher has returned to a state before the applied position". Seen with PostgreSQL 16 and 18.

**Cause:** The publisher sends that transaction only because a later change has filled its cache of publications. A new stream that starts at the transaction omits it, while `ChangeReader` expects its repetition. `SubscriptionRun` waives that check only during a switch of publications.

The reverse happens after a table is removed: the first stream omits the transaction, and a new one sends it before the applied position.

**Failed attempt:** A stream could omit the last transaction if a publication was recent, and the publisher had run since that transaction without a recovery. The false stop remained after a restart and on a standby.
A cold copy that was already running passed for the original, and its earlier commits were skipped.

**Fix:** The publisher's log decides. If a stream omits the last applied transaction, `CommitInspector` looks for a commit with its position and time, through the `test_decoding` plugin, which has no such cache.
An additional transaction is accepted if it has a change from before the verified position. It was open then, and a restore would have aborted it.

**Cost:** A reconnect whose stream omits that transaction needs the plugin, a free slot and another connection. Without them the subscription reports that and retries. No stored format changes.

**Test:** In `PublicationSwitchTest`, `reconnectsAfterATransactionThatWasOpenWhileItsPublicationChanged`, `continuesIfARestartedPublisherOmitsTheLastTransaction` and `continuesIfANewStreamAddsATransactionOfARemovedTable`.
In `SubscriptionIntegrityTest`, `stopsIfThePublisherIsReplacedByARunningColdCopy` and `stopsIfThePublisherReturnsToABackupAndChangesItsPublication`.
