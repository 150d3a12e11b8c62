# Nodes acknowledged writes to an emptied data bucket

**Found by** a model-run tester of storage.

**Symptom.** The S3 server served an empty volume for a while. A bulk `INSERT` was acknowledged with its files on that volume, and the table or the database was unreadable once the real volume was back.

**Cause.** A process read the bucket's claim once. The only periodic check took an absent `generation` as 0, and wrote a new one.

**Fix.** All data requests go through `CheckedBucketStore`. It compares the bucket's [token](copies-share-data-bucket.md) with the catalog before each change, after each upload and listing, and before it
reports an object as absent. A failed check is an outage, so checkpoints go to the storage nodes and flushes are retried. An old replica of the bucket has an old token, and is refused too.

A confirmation that is valid for 3 s, as for the log store, was rejected: an S3 server restarts faster than that.

A replica under about 20 s old was still accepted, because it had the current or the previous token. Each upload now replaces the token, makes the catalog forget the previous one, and then checks that its object exists.
So a replica that lacks an acknowledged upload has an unknown token. Concurrent uploads complete each other's replacements.
`claim-bucket` could overwrite a node's concurrent replacement in the catalog, after which the whole cluster refused the bucket. It now writes conditionally.

**Limit.** The token proves the state of a replica that applies writes in order. One that copies objects in any order, as S3 replication does, can have the token without an earlier file. Only `wharf verify` finds that, and `RecentBucketReplicaTest` is expected to fail. A check of the last file was rejected: it misses earlier ones, and one lost object would stop the whole bucket.

**Cost.** Each upload makes about seven more sequential requests to the bucket, one of them a conditional write, and two writes of the catalog. Each listing or batch of deletes reads both once more. Reads of existing objects and inline commits are unchanged.

**Test.** `SplitStoreTest.usesNoBucketThatIsTemporarilyEmpty`, `acknowledgesNoWriteIfTheBucketWasReplacedAfterItsCheck`, `refusesAnOldReplicaOfTheBucket`, `refusesAReplicaThatLacksOnlyTheLastFile`, `neverAcceptsBothAnUploadAndAReplicaThatLacksIt` and `claimsTheBucketBesideARunningNode`.

## No check of bounded cost refuses every such replica

A failover has no signal: the endpoint, the token and the ETags stay the same. Take any check before a write, and a referenced object that it neither reads nor lists. The bucket without that object is a possible replica, and gives the check the same answers. So each write would have to list the whole bucket.

| Design | Obstacle |
|---|---|
| The token names the uploads of the last minutes | Replication has no upper bound on its lag. Each upload would read all those objects, and a node of an earlier release deletes them without updating the list, which would stop the bucket |
| A periodic listing | It refuses the replica only after writes have gone to it, when the original is refused too. It would turn one missing file into an outage of all tables |

A refusal would not restore a file either. What remains is that a missing object causes errors and no further damage. Data objects are immutable and have unique keys, so it can be copied at any later time. The collector takes references from the log and the current checkpoint, and stops if that is missing. `MissingDataObjectTest` removes data files, indexes, checkpoint manifests and chunks. Reads fail with 72000 or XX001, `wharf verify` reports the objects, and after further commits and collections the same node reads all rows once they return.

A second model-run developer checked the argument, and read how absent objects are handled. `ObjectTransfers` throws for each absent data file, index or chunk. The collector marks a listed object only if the state does not refer to it, so an unlisted one changes no mark. `HistoryReader` skips an incomplete checkpoint, replays the log from an earlier one, and otherwise throws 72000.

That reading found one exception, which is fixed: [a duplicate of the missing manifest at the floor](duplicate-floor-manifest.md).
