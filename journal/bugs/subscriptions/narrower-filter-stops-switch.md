# A narrower row filter stops a transaction that spans the replacement of publications

**Found by** a model-run tester of subscriptions. It is open.

**Symptom:** On PostgreSQL 17 or earlier, a successor publication has a narrower row filter, and was altered during the backlog. A transaction writes a row outside that filter, the two previous publications are dropped, and the transaction writes again.
The subscription stops with 55000, "cannot send a transaction", until the table is copied again.

**Cause:** `PublicationProbe.requireAllChanges` compares the numbers of changes that the publications send. It cannot tell a row that the new filter excludes from one that is missing.

**Rejected fix:** Without the comparison, Wharf would again [apply part of a transaction](open-transaction-of-moved-table.md). Evaluating the filter in Wharf has not been tried.

**Test:** `Postgres17SubscriptionTest.appliesAnOpenTransactionWhoseSuccessorHasANarrowerFilter` is expected to fail.
