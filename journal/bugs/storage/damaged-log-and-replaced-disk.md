# A damaged log or manifest and one replaced disk stopped the store

**Found by** the model-run developer who fixed [the loss of single records](one-bad-record-discards-all.md).

**Symptom.** RocksDB's write-ahead log, manifest or a table file of keys was damaged on a node that was `up`. The operator replaced another disk, as the manual allows. The first node then discarded its records, and both stayed `recovering`. A test of the fix also showed that a node without its `CURRENT` file could exit with "Column family not found", and that EIO in the log or the manifest made it exit at every start. Both now count as corruption.

**Cause.** Those files were the only record of the node's votes. Without it, nothing shows whether the third node missed a write.

**Fix.** The node writes all rows except the content to a second RocksDB. Salvage takes the ballots and states from there, the content from the damaged database if that opens, and the other values from the peers. A key whose only other copy was on the replaced disk fails, and is never reported as absent.

**Rejected.**
- Checking and rewriting the files while the node runs: damage shortly before `kill -9`, or while the node is stopped, would remain.
- Proving by the witnesses that the third node is complete: under load it often is not.

**After a crash of the machine.** At first the mirror was synced only every second, and counted only until the kernel's boot id changed. A crash between the damage and the refill of the other disk then left only `--accept-data-loss`, which lost about a second of writes. Using that mirror would have lost them silently:

1. A and B acknowledge x, which C misses.
2. B's machine crashes, which removes x from its unsynced mirror. Its manifest is damaged, and A's disk is replaced.
3. The three disks are now those of a run without x, and would report x as absent.

A [stale mirror](stale-mirror.md) showed exactly that on real processes.

Syncing the mirror before the records was too slow: in one pair of `StoreBenchmark` runs at a load average of 150, the median write of 32 KiB took 35 instead of 20 ms, and 86 instead of 19 ms beside uploads. The two syncs now run in parallel. A query that has seen a batch in the records waits for the mirror, since its answer must survive too. x then keeps its ballot, and its content comes from the write-ahead log. If that log is the damaged file, x has no readable copy, and only that key fails.

**Cost.** Twice as many syncs on every storage node and witness. One pair of `StoreBenchmark` runs on 4 shared cores, at a load average of 150, could not resolve the latency: the median write of 32 KiB took 20 ms without the parallel sync and 11 ms with it, and that of 1 MiB 15 and 17 ms. The mirror also takes the disk space of the metadata again, and one copy of it at each start. In one run of the unsynced mirror on 32 cores with a load average of 110, the median batch of 32 KiB took 709 instead of 643 µs, and copying 500,000 keys took 5.9 s.

**Tests.** `MetadataDamageTest`, `MirroredRowStoreTest`, and `StorageMajorityTest.servesWithOneUnreadableManifestAndOneEmptyDisk` with killed processes, also `...AfterAPowerLoss`, which changes the boot id.
A rare failure of that test led to [reading the content without the manifest](../queries/unreadable-manifest-loses-content.md).
