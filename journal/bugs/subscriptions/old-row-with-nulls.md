# An old row with NULLs was taken for a pending row

**Found by** a model-run tester of connectors.

**Symptom:** A partitioned table was published through its root with `REPLICA IDENTITY FULL`, and had a primary key in Wharf. If [two rows had that key for a time](temporarily-equal-keys.md), and the older one differed only by its NULLs, Wharf kept the wrong values without an error.

**Cause:** `TableChanges` ignored the NULLs of an old row of a partitioned table, because [a partition with a key sends NULL for its other columns](partial-old-rows.md).

**Fix:** Such an old row is the pending row only if the table has no other row with that key. Otherwise it is the stored row if all their values are equal, and error 23505 if not.
Asking the publisher's catalog was rejected: partitions can have different replica identities, and those can change during a backlog.

**Cost:** Up to two more queries for a batch with such a row. If Wharf has a local row with the key of a row that a partition with a key inserts and deletes within one batch, the subscription now stops with 23505, as PostgreSQL does.
The publisher describes the table again at the first change of each partition in a stream. If that is between the two changes, the subscription stops with 23505, as for two batches.

**Test:** `SubscriptionIntegrityTest.distinguishesAStoredRowWithNullsFromAPendingRow` and `stopsIfAPartialOldRowMatchesAStoredAndAPendingRow`.
