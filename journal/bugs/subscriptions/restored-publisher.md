# The commits of a restored publisher were skipped

**Found by** a model-run review of the testers' finds.

**Symptom:** After the publisher returned to a backup, its transactions before the old position never arrived.

**Cause:** Only a slot ahead of the position was detected.

**Fix:** Each commit stores the system identifier and the last transaction. A new stream starts at that transaction, and must send it again and no other before the position. Comparing timelines would miss a file-level restore, and comparing positions a log that has grown again. A detected return is stored in the definition.

**Cost:** A reconnection may receive one transaction again. `pg_wharf.subscription_progress` has one more column, which earlier releases ignore.

**Test:** `SubscriptionIntegrityTest.stopsIfThePublisherReturnsToABackup` and `continuesAfterACrashOfThePublisher`.
