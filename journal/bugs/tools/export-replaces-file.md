# An export replaced the file of another export

**Found by** a model-run tester of connectors.

**Symptom.** Two overlapping `COPY ... TO` statements with one URL both succeeded, and the file of the first to finish was gone.

**Cause.** An export only listed its key before the first row. Only a prefix had a conditional marker.

**Fix.** Each file's `PUT`, or the completion of its multipart upload, has `If-None-Match`. A write id in the object's metadata tells a repeated request from another writer. A failed export does not delete the other writer's file.

**Cost.** None. The losing export learns of the conflict only at its end.

**Test.** `BucketCopyTest.exportKeepsAFileThatWasCreatedAfterItsStart`, `S3ObjectStoreTest.uploadsAUsersFileOnlyIfItIsAbsentOrItsOwn`.
