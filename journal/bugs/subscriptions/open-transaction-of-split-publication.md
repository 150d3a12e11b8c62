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

**Two more variants** also lost the rows without an error. A model-run developer found them by reading, and another reproduced them.

- The table had another name at the change, and `test_decoding` reports only that name.
  Now a name is unidentified if no table has it, or if that table's row of `pg_type` is not older than the transaction.
  An unidentified name stops the subscription if an omitted table or its schema may have been renamed since the position of the slot.
  The catalog does not distinguish a rename from a creation or a new owner, so those can cause a needless stop in such a transaction.
- The older successor was dropped later, and the check did not run because the catalog no longer had its tables.
  Now it runs for each dropped previous publication. A table counts as covered if the absent successor sends as many changes of it from after the drop as `test_decoding` shows.
  Accepting any one change was tried first, and lost rows if the successors divided the table by row filters (`stopsAtATransactionOfWhichADroppedSuccessorSendsOnlySomeRows`).
  If no successor's row filter admits a change, the subscription stops needlessly.

Two further variants were first suspected from the code, and then lost rows in tests. A name with a colon and a space ended the header early, so quoted names are now parsed.
After two schemas had exchanged their names, the header matched the other schema's table. A name is now also unidentified if its schema's row is not older than the transaction.

**Not reproduced:** By reading, the check misses names that a transaction with an older id exchanges. The catalog has that transaction's id, but not the order of the commits.
Distrusting every name that changed after the slot's `catalog_xmin` would cover it, but that value lags, so recently created tables would stop subscriptions needlessly. It was not tried.

**Cost:** Before PostgreSQL 18, each such transaction needs one more temporary copy of the slot, and two more probes if the stream has an absent publication.

**Test:** `Postgres17SubscriptionTest.stopsAtATransactionThatIsOlderThanOneOfTwoSuccessors`, `appliesATransactionThatWritesNoTableOfTheYoungerSuccessor` and `appliesAllRowsOrStopsAtARandomSplitOrMerge`.
For the variants, `stopsAtATransactionWhoseTableHadAColonInItsName`, `stopsAtATransactionWhoseSchemasHaveExchangedTheirNames`, `stopsAtATransactionWhoseTableWasRenamedSince`, `appliesATransactionThatWritesNoRenamedTable`, `appliesATransactionOnlyIfTheDroppedOlderSuccessorHadItsTable` and `appliesATransactionOfADroppedIntermediatePublication`.
