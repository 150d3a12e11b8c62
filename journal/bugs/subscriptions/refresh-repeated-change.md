# A refresh under load applied one change twice

**Found by** a model-run review of the fixes to subscriptions, before their release.

**Symptom:** After `REFRESH PUBLICATION` had copied a table while the publisher was busy, an earlier table without a key had a duplicate row.

**Cause:** `ChangeReader.readBatch` ended a batch at the beginning of the first transaction past the copy's position. Its next call returned that transaction's first change, which the next run applied again.

**Fix:** The reader reads nothing once the stream has reached its end position.

**Cost:** None.

**Test:** `SubscriptionIntegrityTest.appliesEachChangeOnceDuringARefresh`.
