# An idle COPY blocked bulk writes and ignored cancellation

**Found by** a model-run tester of resource exhaustion.

**Symptoms.** Two silent COPY clients held both bulk permits of a node, despite `statement_timeout` and `pg_cancel_backend`.

**Cause.** The socket read had no timeout, and the permit was held until the statement ended.

**Fix.** The read checks for cancellation every 100 ms, and can resume in the middle of a message. A COPY that waits 2 s for a batch ends its file and
releases its permit.

**Cost.** A slow client writes smaller files, and waits for a permit again.

**Test.** `ProtocolServerTest.cancelsCopyInTheMiddleOfMessage`, `LargeTransactionTest.idleCopyReleasesItsBulkPermit`.
