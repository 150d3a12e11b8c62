# A subscription read the publisher before a streamed commit was visible

**Found by** a model-run tester of connectors. A model-run developer found the second symptom while checking the other reads.

**Symptom:** The publisher's synchronous standby acknowledged late. A row that entered a row filter got the large value of the row that had its key before, for good, or the subscription stopped with a false 55000.
On PostgreSQL 18, the changes after a `DROP PUBLICATION` that waited in the same way were skipped without an error.

**Cause:** The publisher streams a commit once it is flushed, but other sessions see it only after the acknowledgement. Both reads assumed the streamed state or a later one.

**Fix:** `SnapshotReader` takes snapshots until one has the change's transaction, and reports 55P03 after 15 s. Once a read has waited for a second, the stream's status has no flush position, so the publisher selects another synchronous standby if it had selected the subscription.
After PostgreSQL 18's warning of an absent publication, the subscription also checks `pg_locks` for a drop or rename in progress, and retries with 55P03. During a switch, it makes that check before it plans the ranges.

The copy's snapshot comes from a slot, and has such commits. The checks of table names only report errors, and are repeated.

If the subscription was the only synchronous standby, the commit and the read then waited for each other, and so did the publisher's later commits.
After the 15 s, a second stream on a temporary copy of the slot now acknowledges the publisher's log. The subscription's own slot does not move, so no change is skipped.

No order of events lets Wharf store that transaction first: the stream lacks the value, and queries see it only after the acknowledgement.
Withholding the flush position helps only if there is another standby. Reading the row's earlier version was rejected, because the change does not have the old key.

**Cost:** A row that enters a row filter waits for the publisher's standby. With the subscription as the only one, the publisher's commits stall for 15 s, and are acknowledged before Wharf has them.
If the publisher's storage is lost before Wharf's commit, so are they. Without a free slot, the wait continues with 55P03. `REPLICA IDENTITY FULL` avoids the read.

**Test:** `SynchronousPublisherTest`.
