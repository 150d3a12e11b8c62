# statement_timeout and cancel requests did not end a download

**Found by** a model's review of the waits in a statement.

**Symptoms.** While storage did not answer, a key lookup, a point write or a read with `AS OF` ran past its timeout, and could then succeed.
A change of roles waited up to 5 s for another transaction's pending policy, whatever its timeout.

**Cause.** These statements read storage on the session's own thread, or waited for a pool's thread without a listener. A change of roles
counted as a sent commit before it had written anything.

**Fix.** `Cancellation.callCancellably` runs a read on another thread, and the statement only waits for it. It covers files, ranges, delete files, past versions and
the views of the log. The read itself continues while [other statements wait for it](../memory-and-overload/cancelled-reads-stay-queued.md). Waits for pools and permits end too, and
tasks that a statement must outlast inherit its cancellation. A change of roles can be cancelled until its first write to storage.

**Rejected.** Interrupting the thread would close shared file channels. A time limit for the few heavy queries that wait behind long scans would refuse
a small pool of long ETL queries. That wait already ended at a timeout or a cancel request.

**Cost.** One virtual thread for each read that misses the caches. Not measured.

**Tests.** `StalledDownloadTest`, `PolicyCommitTest.statementTimeoutEndsWaitForPendingPolicy`.
