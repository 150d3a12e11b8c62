# Nodes acknowledged writes to an emptied data bucket

**Found by** a model-run tester of storage.

**Symptom.** The S3 server served an empty volume for a while. A bulk `INSERT` was acknowledged with its files on that volume, and the table or the database was unreadable once the real volume was back.

**Cause.** A process read the bucket's claim once. The only periodic check took an absent `generation` as 0, and wrote a new one.

**Fix.** All data requests go through `CheckedBucketStore`. It compares the bucket's [token](copies-share-data-bucket.md) with the catalog before each change, after each upload and listing, and before it
reports an object as absent. A failed check is an outage, so checkpoints go to the storage nodes and flushes are retried. An old replica of the bucket has an old token, and is refused too.

A confirmation that is valid for 3 s, as for the log store, was rejected: an S3 server restarts faster than that.

**Limit.** A replica that lags by less than two replacements of the token, about 20 s, is not recognised. That would need a new token for each upload, which all nodes would contend for. `RecentBucketReplicaTest` is expected to fail.

**Cost.** Two more small reads of the bucket and of the catalog for each upload, and one for each listing or batch of deletes. Reads of existing objects and inline commits are unchanged.

**Test.** `SplitStoreTest.usesNoBucketThatIsTemporarilyEmpty`, `acknowledgesNoWriteIfTheBucketWasReplacedAfterItsCheck` and `refusesAnOldReplicaOfTheBucket`.
