# The loss of an older write-ahead log went unnoticed

**Found by** a model-run tester of storage.

**Symptom.** Each node in turn restarted with the older of RocksDB's two live logs emptied. All were `up`, and a table was gone.

**Cause.** RocksDB replays the later log, and only the last sequence number was checked. The later log's digest rows still included the lost records, so no comparison with a peer found a difference.

**Fix.** Each batch adds a numbered row and deletes its predecessor's; two rows at a start show a gap. The first row is flushed to a table file. A start also recomputes the digests, which finds the gaps that an earlier release left. In both cases the node rejoins as an empty one. The digests alone were not enough: they miss a gap in a bucket that the later log does not touch. RocksDB's options that track logs were not tried; its Java API has no setter for them.

**Cost.** Two small entries in each batch, and one scan of the record rows before a node listens.

**Tests.** `DiskDamageTest.detectsLossOfOlderWriteAheadLog` (deleted, emptied, zeroed) and `copiesRecordsThatOnlyItsDigestsStillInclude`. The simulation removes records and keeps their digests.
