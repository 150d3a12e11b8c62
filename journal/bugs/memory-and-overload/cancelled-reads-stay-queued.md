# The reads of timed-out statements kept a node busy

**Found by** a model-run tester of nodes, on S3 with limited bandwidth.

**Symptoms.** After 64 clients had run uncached lookups for 20 s with a timeout of 250 ms, the idle node downloaded 950 MiB more, and answered no lookup for 20 s.

**Cause.** A cancelled statement left its reads in the pools' queues. Admission counted them as ended, so it saw no backlog.

**Fix.** Queued reads of rows and key indexes are skipped after a cancellation. While 16 range reads of cancelled statements are running, a statement waits before it starts another on its own thread.

Reads that have started still finish. In three runs, the node downloaded 75 to 133 MiB after the load, and the next lookup took 3.4 to 6.0 s.

**Cost.** That wait, on a node whose statements time out.

**Tests.** `ColdColumnOverloadTest.skipsTheQueuedReadsOfACancelledStatement`, `AbandonedReadTest`.
`TimeBoundKnownIssuesTest.endsAStartedReadWithItsStatement` is expected to fail: other statements may wait for the same read, and [an interrupt is unsafe](../sessions/timeout-ignores-downloads.md).
