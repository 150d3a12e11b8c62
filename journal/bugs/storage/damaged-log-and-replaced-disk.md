# A damaged log or manifest and one replaced disk stopped the store

**Found by** the model-run developer who fixed [the loss of single records](one-bad-record-discards-all.md).

**Symptom.** RocksDB's write-ahead log, manifest or a table file of keys was damaged on a node that was `up`. The operator replaced another disk, as the manual allows. The first node then discarded its records, and both stayed `recovering`. A test of the fix also showed that a node without its `CURRENT` file could exit with "Column family not found", and that EIO in the log or the manifest made it exit at every start. Both now count as corruption.

**Cause.** Those files were the only record of the node's votes. Without it, nothing shows whether the third node missed a write.

**Fix.** The node writes all rows except the content to a second RocksDB. Salvage takes the ballots and states from there, the content from the damaged database if that opens, and the other values from the peers. A key whose only other copy was on the replaced disk fails, and is never reported as absent.

**Rejected.**
- Checking and rewriting the files while the node runs: damage shortly before `kill -9`, or while the node is stopped, would remain.
- Proving by the witnesses that the third node is complete: under load it often is not.
- Syncing the mirror with each batch: that doubles the syncs of every commit. Unsynced writes survive the process, so the mirror counts until the kernel's boot id changes, and for good after a shutdown has synced it.

**Limit.** If the node's machine also crashes between the damage and the refill of the other disk, the mirror is not used, and `--accept-data-loss` is still needed. Using it would lose a write:

1. A and B acknowledge x, which C misses.
2. B's machine crashes, which removes x from its unsynced mirror. Its manifest is damaged, and A's disk is replaced.
3. The three disks are now those of a run without x, and would report x as absent.

A [stale mirror](stale-mirror.md) showed exactly that on real processes. We also tried syncing the mirror with each batch. In one pair of `StoreBenchmark` runs at a load average of 150, the median write of 32 KiB took 35 instead of 20 ms, and 86 instead of 19 ms beside uploads. Even then, x has no readable copy in this history and needs the option, so we did not keep it.

**Cost.** One unsynced write for each batch, the disk space of the metadata again, and one copy of it at each start. In one run on 32 cores with a load average of 110, the median batch of 32 KiB took 709 instead of 643 µs, and copying 500,000 keys took 5.9 s.

**Tests.** `MetadataDamageTest`, `MirroredRowStoreTest`, and `StorageMajorityTest.servesWithOneUnreadableManifestAndOneEmptyDisk` with killed processes.
A rare failure of that test led to [reading the content without the manifest](../queries/unreadable-manifest-loses-content.md).
