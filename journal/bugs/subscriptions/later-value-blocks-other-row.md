# A later large value makes another row violate a unique index

**Found by** a model-run tester of connectors. It is open.

**Symptom:** A table has a row filter, and a unique index on a large column or an expression of it. During a backlog, a row enters the filter, and later gets a large value that another row had in between.
The subscription stops with 23505 at each retry. It resumes if the index is dropped in Wharf, which can have it again after the backlog.

**Cause:** Wharf inserts the entering row with [its later value](later-large-value.md). `SubscriptionApplier.addFetchedRow` [omits that row if it violates a constraint](fetched-value-stops-subscription.md), but here the insert of the other row fails.

**Rejected fixes:** No fix was implemented. Omitting the other row needs a savepoint for each change while a read is pending, and memory for its values, because it may have no later change.
Deleting the fetched row needs the conflicting row of each violation, and it must be inserted again if the violation had another cause. Holding fetched rows back until the commit has no bound on the heap.

**Test:** `SubscriptionIntegrityTest.appliesARowWhoseUniqueValueIsTheLaterLargeValueOfAnotherRow` is expected to fail.
