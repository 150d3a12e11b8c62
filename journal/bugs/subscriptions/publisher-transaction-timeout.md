# The publisher's transaction_timeout ended each retry

**Found by** a model-run tester of subscriptions.

**Symptom:** With `transaction_timeout` on PostgreSQL 17 or later, a row with a large value entered a row filter before a backlog that took longer than the timeout. Each retry failed with 08006.

**Cause:** `Publisher` disabled the other timeouts but not this one, which ended [the snapshot for large values](entered-row-prevents-commits.md).

**Fix:** Each connection to such a release sets it to 0.

**Test:** `SubscriptionIntegrityTest.holdsASnapshotBeyondThePublishersTransactionTimeout`.
