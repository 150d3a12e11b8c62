# Data in a bucket, the log on storage nodes

With everything on S3 Standard the ingest p99 was 283 ms, because a commit takes one to two puts. The options below were compared by reasoning; none has been timed.

| Question | Chosen | Rejected |
|---|---|---|
| Who selects the store | `SplitStore`, by key, so that backup, `verify` and the collector are unchanged | A second store in each caller |
| Reads during a move | Always the storage nodes first. A move copies and then deletes, so no read misses. It costs one request to them for each read of the bucket | A final "bucket only" state, which is wrong after a paused node's late upload |
| Checkpoints in an outage | They stay on the storage nodes | Failing them, after which an owner refuses commits at 20,000 entries |
| A copy of the storage disks | It is refused by its addresses | The cluster id alone, which a copy shares |
| A copy with the same addresses, as in another namespace of a container cluster | A [random token](bugs/storage/copies-share-data-bucket.md), of which the catalog keeps the previous and the next | A counter, which two copies raise to the same value; one token in both, which a crash between the two writes would make unequal; an id of each machine, which changes in ordinary restarts |
