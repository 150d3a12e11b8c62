# The files of a failed load stayed while its database was idle

**Found by** a model-run tester of the operator's tools.

**Symptoms.** A bulk insert filled storage and failed with 53100. Its files were never deleted, so bulk writes of all databases kept failing. A rollback left its files too.

**Cause.** An upload's lease is the version at which its writer started. Only leases below the head can be revoked, and nothing advanced the head of an idle database.
The collector also examined an idle database only once an hour.

**Fix.** The collector commits an empty entry when an unreferenced upload has the head's version. It lists an idle database's newest uploads once in each retention period.
The uploads of a transaction whose snapshot is older than the head can still wait for the hourly round.

**Cost.** One listing for each idle database every 2 minutes, and one log entry for a bulk write that a round finds running.

**Test.** `AbandonedUploadTest`.
