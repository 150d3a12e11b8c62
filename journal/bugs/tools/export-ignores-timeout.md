# An export to a bucket outlasted `statement_timeout`

**Found by** a model-run tester of clients.

**Symptom.** With a timeout of 2 s and a slow PUT, the statement succeeded after 10 s.

**Cause.** The timeout stopped at the query's last row, before the uploads. The requests for the markers could not be cancelled.

**Fix.** The timeout stops when the export has ended, and the statement can abandon each request.

**Cost.** None.

**Test.** `FileTransferTest.timeoutEndsAnExportAndDeletesItsObjects`.
