# An S3 connection that was lost before an XML body was not retried

**Found by** a model-run tester of connectors.

**Symptom.** A connection closed between the headers and the body of a listing or of a multipart completion. The load or export was XX000, and the failed export left its file. With `storage.s3`, writers got 57P03.
A model-run tester of the fix found that a response without a declared length, as from some proxies, then counted as a success. A load skipped the files of later pages, and an `INSERT` was acknowledged without its data file.

**Cause.** The SDK peeks at the first byte of an XML body, and reports a failure there as `UncheckedIOException`. That is neither retried nor an `SdkException`, so the write id was not consulted either. An empty body becomes a result without fields.

**Fix.** `RetryPolicy.XmlBodyReader` reads the XML body of each successful response before the SDK parses it, and reports a failure or an empty body as retryable.
A first attempt also read error responses. It repeated refused conditional writes, whose outcome was then unknown.

**Cost.** One more copy of each such body, of at most 1,000 keys.

**Test.** `S3ObjectStoreTest.repeatsRequestWhoseXmlResponseIsTruncated`.
