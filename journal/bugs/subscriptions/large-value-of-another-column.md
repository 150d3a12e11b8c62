# A large column got the value of another column

**Found by** a model-run tester of subscriptions.

**Symptom:** A row with a large value entered a row filter during a backlog. The publisher then dropped and added the column before the large one, renamed the large one, and added another. Wharf stored that last column's value in the large column, without an error.

**Cause:** `PublisherColumns` identified a renamed column by its neighbors, and those by their names, which DDL can reuse.

**Fix:** It uses a position only if the change has as many columns as the table has ever had, which leaves one possible mapping. Otherwise it uses the name, and an absent name gives the error for an absent value.

**Still open:** If a large column or a key column is renamed or dropped during such a backlog, and the table also has another dropped, added or unpublished column, the subscription stops with 55000 until the table is copied again.
A change carries no column numbers, and the neighbors were the failed attempt to infer them.

**Test:** `SubscriptionIntegrityTest.readsNoOtherColumnAfterTheNameOfANeighborIsReused`. `readsARenamedLargeColumnAfterAnotherColumnIsAdded` is expected to fail.
