# A restored cluster dropped the original's slot

**Found by** a model-run tester of connectors.

**Symptom:** `ENABLE` in the copy ended the original's stream, and the advised `DROP` removed its slot.

**Cause:** Both had the same `application_name`, and `ENABLE` adopted the slot unchecked.

**Fix:** The name includes the cluster, and `ENABLE` refuses a slot that is active or ahead.

**Cost:** A paused node of an earlier release holds its slot until the publisher's `wal_sender_timeout`.

**Test:** `SubscriptionIntegrityTest.leavesTheSlotOfAnotherClusterAlone`.
