# A change of a stored row was applied to a pending row with the same key

**Found by** a model-run tester of clients.

**Symptom:** With `REPLICA IDENTITY FULL` and a deferrable key or none on the publisher, a transaction that inserted a key's new row before it deleted the old one left the old row in Wharf, without an error. `SET id = id + 1` mixed up rows in the same way.

**Cause:** `TableChanges` merged the changes of a batch by the primary key in Wharf, which the publisher does not enforce.

**Fix:** An old row that differs from the pending row with its key refers to the stored row, and is error 23505 if there is none. Pending changes are applied whenever the publisher describes the table again, because DDL may have rewritten the values that are compared.

**Cost:** One more query for a batch with such rows. If the two changes are in different batches, the subscription stops with 23505, as PostgreSQL does.

**Test:** `SubscriptionIntegrityTest.appliesATransactionWithTemporarilyEqualKeys`.
