# A subscription read the publisher before a streamed commit was visible

**Found by** a model-run tester of connectors. A model-run developer found the second symptom while checking the other reads.

**Symptom:** The publisher's synchronous standby acknowledged late. A row that entered a row filter got the large value of the row that had its key before, for good, or the subscription stopped with a false 55000.
On PostgreSQL 18, the changes after a `DROP PUBLICATION` that waited in the same way were skipped without an error.

**Cause:** The publisher streams a commit once it is flushed, but other sessions see it only after the acknowledgement. Both reads assumed the streamed state or a later one.

**Fix:** `SnapshotReader` takes snapshots until one has the change's transaction, and reports 55P03 after 15 s. Once a read has waited for a second, the stream's status has no flush position, so the publisher selects another synchronous standby if it had selected the subscription.
After PostgreSQL 18's warning of an absent publication, the subscription also checks `pg_locks` for a drop or rename in progress, and retries with 55P03. During a switch, it makes that check before it plans the ranges.

The copy's snapshot comes from a slot, and has such commits. The checks of table names only report errors, and are repeated.

**Still open:** If the subscription is the only synchronous standby, the commit and the read wait for each other, and so do the publisher's later commits. `last_error` names the setting. Before the fix, the result was the wrong value or the false error.
Withholding the flush position was tried, and helps only if there is another standby. Reading the row's earlier version was rejected, because the change does not have the old key.
A second stream on a temporary copy of the slot, which acknowledged the waiting commits after 15 s, was built in edab1a98 and passed the test. It was removed: the publisher's client was told that a standby has a commit that none has,
which turns an outage into a possible loss. No order of events lets Wharf store that transaction first, because the stream lacks the value, and queries see it only after the acknowledgement. `REPLICA IDENTITY FULL` avoids the read.

**Cost:** A row that enters a row filter waits for the publisher's standby.

**Test:** `SynchronousPublisherTest`. Its `acknowledgesARowThatEntersTheRowFilterAsTheOnlySynchronousStandby` is expected to fail.
