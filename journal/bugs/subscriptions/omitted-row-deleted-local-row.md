# A row that entered a row filter deleted a local row with its key

**Found by** a model-run tester of subscriptions.

**Symptom:** A row with a large value entered a row filter with the key of a local row, and was updated again before Wharf read that value. The local row was replaced without an error. If the publisher deleted its row instead, the local row was deleted.

**Cause:** A row whose fetched value violates a constraint or is gone is [omitted until its next change](fetched-value-stops-subscription.md). `SubscriptionApplier` began that change with a delete by key, which found the local row.

**Fix:** The change of an omitted row deletes nothing. Its new row violates the key again, and the subscription stops with 23505.
Reporting 23505 at once was rejected: a CHECK or an absent value omits a row before its key is checked, and would still have deleted the local one.

**Test:** `SubscriptionIntegrityTest.stopsIfALocalRowHasTheKeyOfARowThatEntersTheRowFilter` and `keepsALocalRowWhoseKeyAnOmittedRowHad`.
