# Changes through a partitioned table without a key were dropped

**Found by** a model-run tester of connectors.

**Symptom:** With keys only on the partitions, updates and deletes had no effect.

**Cause:** The key of a partition, or the new row, was taken for a complete old row.

**Fix:** Such a change applies through a local primary key, or stops the subscription. The message's marker cannot tell, because it describes the root.

**Cost:** A missing row of such a table can be an error instead of being skipped.

**Test:** `SubscriptionIntegrityTest.stopsAtChangesThatItCannotIdentify`.
