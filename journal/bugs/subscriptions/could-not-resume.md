# Plain changes stopped a subscription for good

**Found by** a model-run tester of connectors, a model-run review of the testers' finds and a model-run review of the documents.

**Symptom:** A renamed column, a reinserted key, an identity in a changed key, a large value entering a row filter, truncated partitions, and with PostgreSQL 15 a generated column or a new publication failed at every retry.

**Cause:** Each retry grouped the same transactions. The others were statements that Wharf or the publisher refuses.

**Fix:** After an error, each transaction commits by itself. Identities are compared instead of assigned, omitted values are fetched, partitions are truncated through their table or deleted, and the backlog is read with the previous publications. Updates of keys share one statement.

**Cost:** The transactions of a failed batch apply more slowly.

**Test:** `SubscriptionIntegrityTest.commitsTheTransactionsBeforeAFailingOne`, `appliesARowThatEntersTheRowFilter`, `truncatesPartitionsAndReferencedTables`, `appliesTheBacklogOfAReplacedPublication` and `keepsTheLocalColumnsOfRowsThatSwapTheirKeys`. No JUnit test runs PostgreSQL 15.
