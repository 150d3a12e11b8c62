# A narrower row filter stops a transaction that spans the replacement of publications

**Found by** a model-run tester of subscriptions.

**Symptom:** On PostgreSQL 17 or earlier, a successor publication has a narrower row filter, and was altered during the backlog. A transaction writes a row outside that filter, the two previous publications are dropped, and the transaction writes again.
The subscription stops with 55000, "cannot send a transaction", until the table is copied again.

**Cause:** `PublicationProbe.requireAllChanges` compares the numbers of changes that the publications send. It cannot tell a row that the new filter excludes from one that is missing.

**Fix:** The comparison omits a table whose row filter is from the creation of the successor, or older than the slot. The stream has decoded the transaction's first change with that publication, so the filter applied to all of them.

**Still open:** If the filter was set by `ALTER PUBLICATION` during the backlog, or the publication's options were changed after it, and two previous publications are gone, the subscription still stops, also if that preceded the transaction.
Without the comparison, Wharf would again [apply part of a transaction](open-transaction-of-moved-table.md). The catalog has no order of those commits, and evaluating the filter in Wharf has not been tried.
It also cannot tell a creation from one transaction that changes a publication's options and replaces all of its tables, so such a filter counts as unchanged.

**Test:** `Postgres17SubscriptionTest.appliesAnOpenTransactionWhoseSuccessorHasANarrowerFilter` and `appliesAnOpenTransactionOnlyIfItsSuccessorAlreadyHadTheRowFilter`. `appliesAnOpenTransactionOfTwoPublicationsWhoseSuccessorGotANarrowerFilterBeforeIt` is expected to fail.
