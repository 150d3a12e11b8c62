# A paused owner kept its snapshot on the publisher

**Found by** a model-run tester of subscriptions.

**Symptom:** The owner was paused while it held [the snapshot for large values](entered-row-prevents-commits.md). After another node had caught up, that session still blocked the publisher's `VACUUM` and `CREATE INDEX CONCURRENTLY`.

**Cause:** The session has no timeout, and a successor ended only the session that had the slot.

**Fix:** The snapshot's transaction has an application name with the subscription, the cluster and the slot. Each run, and the drop of the slot, ends the role's sessions with that name.

**Still open:** If the subscription is disabled before a successor has connected, the snapshot stays until the owner resumes or ends, or the subscription is enabled or dropped.
Connecting at `DISABLE` was rejected without an attempt: it must work without the publisher, and a disabled subscription opens no connection. `pg_terminate_backend` on the publisher ends the session safely.

**Cost:** One more query on the publisher for each run.

**Test:** `SubscriptionIntegrityTest.endsTheSnapshotOfAPausedOwner`. `endsTheSnapshotOfAPausedOwnerOfADisabledSubscription` is expected to fail.
