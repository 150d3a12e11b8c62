# A row that entered a row filter got a later large value

**Found by** a model-run review of subscriptions.

**Symptom:** An update moved a row into a row filter without changing a TOAST value. The subscribed row had the value of a later transaction, for good if another row had taken its key. If the row was gone, the subscription stopped.

**Cause:** The publisher sends such an update as an insert without that value. Wharf read the current one, and committed it with the earlier transaction.

**Fix:** `FetchedValues` delays the commit until the stream has reached the publisher's position at the read, unless the row's `xmin` is the same transaction. Each later change of such a row's key reads the value again.
A row without a value is left out, and a later change deletes or completes it. The error remains if none does, as when deletes are not published.

A stream that had to end earlier, at the snapshot of a copy or at a change of publications, still committed there. A copy now reads on to that position, and a switch is repeated in the single commit of a copy without tables.

**Cost:** A backlog with such a row is one commit from that row on, and the keys of those rows stay in the heap until then.

**Test:** `SubscriptionIntegrityTest.commitsNoLargeValueBeforeItsTransaction` and `appliesARowThatChangesAfterItEntersTheRowFilter`; `PublicationSwitchTest.appliesARowWithALargeValueThatEntersTheRowFilterBeforeASwitchOrCopy`.
