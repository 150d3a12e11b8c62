# On full storage, a cluster with hundreds of databases had no failover

**Found by** a model-run tester with a recorded load.

**Symptoms.** With 400 databases and half of the reserve free, all writes got 57P03 after the owner was killed, and it could not start again.

**Cause.** An object above 64 KiB is a blob, and only the blobs of checkpoints could use the reserve. Moving the leases writes a topology base of that size.
The access policy, heartbeats, pins and the root of a log had the same limit.

**Fix.** These objects are accepted down to a sixteenth of the reserve at any size. The write probe and the cache usage are still refused, since nothing depends on them.

**Cost.** None known.

**Test.** `StorageFaultTest.acceptsMetadataAndSmallLogEntriesInTheReserve`.
