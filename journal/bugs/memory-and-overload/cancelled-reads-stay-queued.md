# The reads of timed-out statements kept a node busy

**Found by** a model-run tester of nodes, on S3 with limited bandwidth.

**Symptoms.** After 64 clients had run uncached lookups for 20 s with a timeout of 250 ms, the idle node downloaded 950 MiB more, and answered no lookup for 20 s.

**Cause.** A cancelled statement left its reads in the pools' queues. Admission counted them as ended, so it saw no backlog.

**Fix.** Queued reads of rows and key indexes are skipped after a cancellation. While 16 range reads of cancelled statements are running, a statement waits before it starts another on its own thread.

That left the reads that had started. In three runs, the node downloaded 75 to 133 MiB after the load, and the next lookup took 3.4 to 6.0 s. Other statements may wait for the same read,
so each fetch of blocks and each shared load of metadata now records its waiters (`ReadWaiters`). The timer that hedges reads aborts one whose waiters have all gone: cancelled statements, and closed scans of
the general executor. A later statement starts a new read. The interrupt reaches only the call of the store, so it [closes no shared channel](../sessions/timeout-ignores-downloads.md).
`Gatherers.mapConcurrent` ignores interrupts, so reads of several ranges no longer use it.

A read of under 500 ms always finishes, so that a retry with a short timeout finds its blocks. Whole key indexes, delete files, past versions and columns still load to their end. They fill
caches, without which the retries would never succeed.

**Those loads can still delay the next lookup.** With MinIO behind a proxy of 3 MB/s, 32 clients ran cold lookups and a scan for 10 s with a timeout of 250 ms. A thread dump 1.5 s later showed
only loads of columns and key indexes, and one read of a scan. They filled the link: the next lookup got 57P03 after 45 s, and took 38 s before the fix (one run each; the proxy did not share the link
fairly). All answers were right afterwards. Giving lookups priority over background loads was not tried.

The queued column loads of cancelled statements now run on one thread of their own, and regain their priority when a statement needs them. They occupied all loaders before. That run was not repeated.

**Still open.** Column loads that have started, background loads and loads of key indexes continue. Aborting a key index like other reads was rejected: it is downloaded as one file, so an abort discards all progress, and
a statement whose timeout is shorter than the download would never succeed. That needs downloads that can resume.

**Cost.** That wait, on a node whose statements time out. An abort closes a connection to S3, and discards the bytes that it has received.

**Tests.** `ColdColumnOverloadTest.skipsTheQueuedReadsOfACancelledStatement`, `AbandonedReadTest`, `AbandonedBuildTest`, `TimeBoundKnownIssuesTest.endsAStartedReadWithItsStatement`, and its known issue `endsTheLoadOfAKeyIndexWithItsStatement`.
