# Storage that small writes had filled stayed full after DROP DATABASE

**Found by** a model-run tester with a recorded load.

**Symptom.** The log of a database with a history retention filled three disks of 900 MiB. After DROP DATABASE, each node kept 777 MiB, and bulk writes got 53100.

**Cause.** Log entries are in RocksDB, where only a compaction frees them. Deletes are too small to start one, and the daily erasure waits for space to copy all files.

**Fix.** A node below its reserve compacts the tables of its content, which drops the blob files without live content. If over a tenth of the others is garbage,
it rewrites as many of the oldest as fit.

**Failed attempt.** A compaction could at first write half of the free space. A model-run tester saw three nodes on one disk take all of it.

**Cost.** Such a node compacts for up to a tenth of the time.

**Limit.** If neither the tables nor the live content fit into the free space, the node does not compact, because a failed write would stop it. More disk space is then needed.

**Test.** `ContentErasureTest.fullNodeFreesTheSpaceOfDeletedLogEntries`.
