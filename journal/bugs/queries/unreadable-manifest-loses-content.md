# An unreadable manifest made intact content unreachable

**Found by** `StorageMajorityTest.servesWithOneUnreadableManifestAndOneEmptyDisk`, which failed once in a whole run of the suite and passed 15 repetitions. Its logs had been deleted, so failed cluster tests now keep theirs in `cluster-tests/target/node-logs`.

**Symptom.** A's disk is empty, and B's RocksDB manifest is unreadable. A key that C had missed stayed unreadable for good.

**Cause.** Salvage took B's ballots from its mirror, but could read content only through the damaged database. All of B's values were therefore lost, although the files that held them were intact.

The first failure cannot be examined any more, but two observations show how a running C misses a key in that test:

- We killed C before one commit, and expected that commit's log entry to be lost. The key that stopped the cluster was `catalog/cluster` instead, written while all three nodes voted. A new cluster writes it within a second of its first changes of the shard map. C's first repair comes about 5 s later, after the test's faults. No compute node works without that key.
- The simulation of the unchanged scenario, with 3,000 random timings, lost the shard map's own record in 4.

**Fix.** The key of a content row includes the write id, so any copy of it is right, and no manifest is needed to find it. `ContentFileReader` searches each file by itself: table files through RocksDB's `SstFileReader`, each write-ahead log by replaying it into an empty database, and blob files by their record headers. RocksDB's own repair is not in its Java API.

**Tests.** `MetadataDamageTest.keepsKeysThatTheThirdNodeMissed`, and `StorageMajorityTest.keepsCommitWhoseOnlyCopyIsBesideAnUnreadableManifest` with killed processes. Both failed without the fix. `MetadataDamageTest.neverReportsAKeyAsAbsentThatTheThirdNodeMissed` had relied on the loss, and now also zeroes the log that holds the value.
