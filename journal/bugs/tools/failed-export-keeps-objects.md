# A failed export kept `_INCOMPLETE` and its parts

**Found by** a model-run tester of clients.

**Symptom.** After a timeout during the first listings, or a refused PUT of `_SUCCESS`, the retry got 58P02.

**Cause.** The cleanup covered only the writing of the rows.

**Fix.** It covers every step. `ExportMarkers` records which request may have taken effect, and the cleanup waits for that request.

**Cost.** None.

**Test.** `FileTransferTest.timeoutEndsAnExportAndDeletesItsObjects` and `exportWithoutItsSuccessMarkerDeletesItsObjects`.
