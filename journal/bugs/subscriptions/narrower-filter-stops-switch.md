# A narrower row filter stops a transaction that spans the replacement of publications

**Found by** a model-run tester of subscriptions. It is open.

**Symptom:** On PostgreSQL 17 or earlier, a successor publication has a narrower row filter, and was altered during the backlog. A transaction writes a row outside that filter, the two previous publications are dropped, and the transaction writes again.
The subscription stops with 55000, "cannot send a transaction", until the table is copied again.

**Cause:** `PublicationProbe.requireAllChanges` compares the numbers of changes that the publications send. It cannot tell a row that the new filter excludes from one that is missing.

**Failed fix:** The comparison omitted a table whose row filter seemed to be from the creation of the successor. The catalog cannot tell a creation from one transaction that changes a publication's options and replaces all of its tables.
An open transaction then lost its earlier rows without an error, so that exception was removed.

Without the comparison, Wharf would again [apply part of a transaction](open-transaction-of-moved-table.md). Evaluating the filter in Wharf has not been tried.
If only one publication is gone, the comparison applies only to a transaction that was open while the successor was created or altered.

**Test:** `Postgres17SubscriptionTest.appliesAnOpenTransactionWhoseSuccessorHasANarrowerFilter` and `appliesAnOpenTransactionOfTwoPublicationsWhoseSuccessorGotANarrowerFilterBeforeIt` are expected to fail.
`stopsAtATransactionThatIsOpenWhileItsSuccessorIsRedefined` shows the loss of the failed fix, and `appliesAnOpenTransactionOnlyIfItsSuccessorAlreadyHadTheRowFilter` has one dropped publication.
