# Updates of a row that entered a row filter prevent all commits

**Found by** a model-run tester of subscriptions.

**Symptom:** A row with a TOAST value entered a row filter, and was then updated 50 times a second while the publisher had other writes. No subscribed table changed until the load ended, and `last_error` was NULL. A queue whose rows enter the filter and get one more update has the same effect.

**Cause:** Since [the fix of later large values](later-large-value.md), `SubscriptionApplier` reads the value again at each update of such a row. Each read moves the minimum commit position of `FetchedValues` to the publisher's current one, and only a commit forgets the row.

**Fix:** An update that keeps the key of a completed row causes no new read. Each row has its own minimum commit position, which ends when the row is deleted, is sent whole, or gets the update of the transaction whose value was read.

That left rows whose key keeps changing: each read used a key that the row no longer had. `SnapshotReader` now keeps one snapshot until the stream has passed it, so the stream reaches the key that the row has there,
and a change after the snapshot needs no read. A batch is split at the snapshot's position, so that the next row that enters the filter does not delay the commit again.

**Cost:** One more connection, and a snapshot on the publisher from the first read to the next commit. It holds no lock between reads.

**Test:** `SubscriptionIntegrityTest.commitsWhileARowThatEnteredTheRowFilterIsUpdated` and `commitsWhileRowsThatEnteredTheRowFilterChangeTheirKeys`.
