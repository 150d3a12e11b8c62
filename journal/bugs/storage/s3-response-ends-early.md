# A truncated S3 response was taken as complete

**Found by** a model-run tester of connectors.

**Symptom.** A GET that ended within its headers, or within a body without a declared length, returned a prefix of the object. Statements, logins and takeovers failed with XX001. An owner that read back its own log entry took it for another's, and reported a committed write as not applied.
A truncated 404 was 57P03, and a conditional PUT whose response ended before its ETag threw a `NullPointerException`.

**Cause.** The HTTP client takes the end of the connection as the end of the headers, and of a body that has neither a length nor chunks. The SDK recognizes a missing key only by the body of the 404.

**Fix.** `RetryPolicy` repeats a request whose response lacks a complete ETag or has a truncated date, and a GET whose 404 is truncated.
After a body without a declared length, `ObjectDownload` requests the remainder, until the range is complete or the server answers 416 and the ETag is unchanged.
The marker of an export is read in the same way. A load never took a part of a file, because it knows the size from the listing.

**Two gaps.** A model-run tester of the fix found that one truncated 404 ended a starting node. `S3ObjectStore.openStore` resolved the key prefix with the only client that had no `RetryPolicy`. It now has the policy and socket timeout of other reads of the catalog.
The response to a HEAD request could also end after its ETag and before the end of the write id, so the outcome of that write was reported as unknown. `WriteId.findOwnObject` now sends up to four requests while the id is absent or a prefix of its own.

**Cost.** Behind a proxy that sends neither lengths nor chunks, each read of an object takes two more requests. A refused write that finds an object without a write id takes three more.

**Test.** The `...AfterTruncatedResponse` tests of `S3ObjectStoreTest` truncate at every 29th byte. They passed once at every byte.
`opensStoreAfterTruncatedResponse` and `recognisesOwnWriteAfterTruncatedMetadata` show the two gaps.
