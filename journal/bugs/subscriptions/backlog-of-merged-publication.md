# The backlog of a table that moved to a retained publication was skipped

**Found by** a model-run tester of subscriptions.

**Symptom:** During a backlog, a table was added to a publication that the subscription already had, and the subscription dropped the table's previous publication with `refresh = false`.
The rows from before `ADD TABLE` were missing without an error, on PostgreSQL 17 and 18.

**Cause:** With `refresh = false`, a statement stored a switch only if it added a publication. `SubscriptionRun.selectPublications` also used the new list alone unless an added publication was recent.

**Fix:** Each change of the list stores a switch. If it removes a publication, each one of the new list counts as its successor. If a previous publication is gone, both lists always apply.

**Cost:** In these cases the changes of a removed publication apply until the subscription next connects, and the backlog is probed as for any other switch with both lists.

**Test:** `PublicationSwitchTest.keepsTheBacklogOfATableThatMovesToARetainedPublicationWithoutARefresh` and `appliesAllRowsOrStopsAtARandomSplitOrMerge`.
