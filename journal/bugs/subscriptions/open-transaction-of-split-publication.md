# A transaction that was older than a successor publication lost rows

**Found by** a model-run tester of subscriptions. A model-run developer found the variants.

**Symptom:** On PostgreSQL 17, a transaction wrote before the creation of one of two successors, and again after the drop of the previous publication. Its rows in the younger successor's tables were missing without an error.

**Cause:** Neither the dropped publication nor the younger successor can decode such a transaction, so the stream had only the older successor.
[The comparison with the dropped publication](open-transaction-of-moved-table.md) stops the tester's case, but sees only the changes before the drop.
It missed a transaction that first wrote another table, published or not, and wrote the successor's table only after the drop.

**Fix:** For a transaction that was open during the switch, `PublicationProbe.requireLaterChanges` lists the subscribed tables that only the publications outside the stream have.
If `test_decoding` shows a change of one of them after the drop, the subscription stops with 55000 and names the table to copy again.

Stopping at each transaction that spans the creation and the drop was rejected: one that writes no such table is complete.

**Limits:** The check does not evaluate row filters, so it also stops at a row that the successor excludes.
It uses the current catalog, so it misses a table that has been renamed since, and does not run if the stream itself has a publication that is gone.

**Cost:** Before PostgreSQL 18, each such transaction needs one more temporary copy of the slot.

**Test:** `Postgres17SubscriptionTest.stopsAtATransactionThatIsOlderThanOneOfTwoSuccessors`, `appliesATransactionThatWritesNoTableOfTheYoungerSuccessor` and `appliesAllRowsOrStopsAtARandomSplitOrMerge`.
