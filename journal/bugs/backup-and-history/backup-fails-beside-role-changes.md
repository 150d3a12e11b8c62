# On S3, a backup failed beside a few role changes a second

**Found by** a model-run tester of [the fix](backup-holds-half-of-a-string.md) that caused it.

**Symptom.** With 44 ms of storage latency, ingest, and three role changes a second, a backup failed with "roles changed without a pause for 60 s".

**Cause.** Between its two reads of the policy, the backup read the topology, searched for each log's end and read its root. That took about ten sequential requests.

**Fix.** It reads the topology concurrently with the logs, and the next 16 slots of a growing log concurrently. The root is still read after the slots.
Once the search has caught up, the policy must stay unchanged for three round trips.

**Limit.** Each further 32 databases add two round trips, and a log that gains 16 entries between two attempts needs the sequential search. Without such a pause for a minute, the backup still fails.

**Cost.** About ten more one-byte reads for each growing log and attempt.

**Test.** `ClusterCutTest.readsAConsistentCutIfThePolicyChangesEveryFiveRoundTrips`.
