# On S3, a delayed PUT undid a REVOKE

**Found by** a model-run tester of storage, with a proxy before MinIO.

**Symptom.** The PUT of a GRANT was delayed and repeated. After an acknowledged REVOKE, the delayed request arrived, and the grant was back.

**Cause.** An S3 ETag follows the content. The REVOKE restored the policy's earlier bytes, and so the ETag that the delayed request expected.

**Fix.** `JsonObjects`, through which every conditional replacement on S3 goes, puts a random write id into each envelope. A counter would repeat after a deletion.

**Cost.** About 50 bytes for each object.

**Test.** `JsonObjectsTest.anUpdatedObjectNeverReturnsToEarlierBytes`.
