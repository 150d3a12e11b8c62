# A large column got the value of another column

**Found by** a model-run tester of subscriptions.

**Symptom:** A row with a large value entered a row filter during a backlog. The publisher then dropped and added the column before the large one, renamed the large one, and added another. Wharf stored that last column's value in the large column, without an error.

**Cause:** `PublisherColumns` identified a renamed column by its neighbors, and those by their names, which DDL can reuse.

**Fix:** It uses a position only if the change has as many columns as the table has ever had, which leaves one possible mapping. Otherwise it uses the name, and an absent name gives the error for an absent value.

The name gave a wrong value too, as a model-run developer reproduced: the large column was renamed, and a new column took its name.
A column whose catalog row is newer than the slot now counts only if the columns before it match those of the change, apart from dropped and unpublished ones. Otherwise the subscription stops.

**Cost:** It also stops if an earlier column was renamed, or added to the column list, during such a backlog, and the large column or key column was recently added or altered.
A model-run tester confirmed that stop, which the previous release did not have. It is open: the catalog cannot tell this case from the reuse of a name.

**Still open:** If a large column or a key column is renamed or dropped during such a backlog, and the table also has another dropped, added or unpublished column, the subscription stops with 55000 until the table is copied again.
A change carries no column numbers, and the neighbors were the failed attempt to infer them.

**Test:** `SubscriptionIntegrityTest.readsNoOtherColumnAfterTheNameOfANeighborIsReused`, `readsNoOtherColumnThatHasTakenTheNameOfALargeColumn` and `readsALargeColumnAfterOtherColumnsAreAddedDroppedOrUnpublished`. `readsARenamedLargeColumnAfterAnotherColumnIsAdded` and `readsAnAlteredLargeColumnAfterAnEarlierColumnIsRenamed` are expected to fail.
