# The replacement of one node filled two other disks

**Found by** a model-run tester of storage.

**Symptom.** With table data on S3 and little space above the reserve, one storage node died. Its replacement copied 290 MB of logs to each of two nodes, which exited with "No space left on device". All statements then failed.

**Cause.** The replacement's estimate counted only blobs, and spread them evenly over the slots, although one log is in one slot. `add-node` and `remove-node` had no estimate, and the copies of a move never checked the space.

**Fix.** Every move and rebuild gets its target from `ShardPlacement`, which now skips a node unless the shard and the node's other incoming shards fit above its reserve. `MoveSpace` sums the sizes that a replica lists, which the previous release also answers. If the target reaches its reserve anyway, the advance copy stops and the move is canceled. In the final copy, a full target stores only the ballots of log entries.

**Cost.** Each planning node lists a shard's keys before it moves. A shard for which no node has space stays where it is, with two replicas if its node is lost.

**Tests.** `MoveSpaceScenarioTest`. `RecoveryScenarioTest.removesNodeThatFillsWhileItReceivesAShard` expected a move to a node that was already full; its node now fills once the move has begun.
