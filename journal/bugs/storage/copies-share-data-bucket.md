# A copy of the storage disks deleted the original's files

**Found by** a model-run tester of storage.

**Symptom.** Two copies with equal addresses started together, or an old copy started while one node of the original could not reach the bucket. Both used the bucket, and `DROP DATABASE` in one deleted the files of the other.

**Cause.** Only the node with the lowest id checked and raised the generation, and the other nodes never learned of its refusal. Two copies also raised the counter to the same value, with unconditional writes.

**Fix.** `BucketToken` is a random value that is replaced in the catalog, and then by a conditional write in the bucket. The catalog keeps the previous one, so a crash between the two writes is harmless.
A process changes no object until a token that was drawn after its start is in the bucket, and checks the token before each change. Every node checks it each 10 s, and replaces it unless another node has.

Random increments of the counter were rejected: the loser of the conditional write can have the higher number, and would take the bucket in its next round.

**Format.** The token is in two new objects, which 13aa3cd3 ignores. The counter is still raised and checked, so that release refuses a copy as before, during an upgrade and after a rollback.

**Cost.** Each node reads three small objects from the bucket every 10 s. See also [the checks of each request](emptied-data-bucket.md).

**Test.** `SplitStoreTest.givesTheBucketToOneOfTwoCopiesThatStartTogether` starts the second copy after each read of the first. Also `refusesEveryProcessOfACopyThatHasLostTheBucket`.
