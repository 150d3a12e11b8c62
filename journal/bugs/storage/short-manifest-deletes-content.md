# A start on a truncated manifest deleted intact content

**Found by** a model-run tester of storage.

**Symptom.** A node's RocksDB manifest lost its last 100 bytes while another disk was empty and the third node had missed the writes. The node deleted its blob files, which were the only copies.

**Cause.** RocksDB takes a short manifest as complete, and an open for writing deletes the files that it does not list. The node's own checks, and the salvage, ran afterwards. The salvage also looked into single files only if the records did not open.

**Fix.** `PreservedFiles` links the table, blob and log files before each open. The links of recovered files go at once, and the others when the node is `up`, which is after it has read all its content. Every salvage
asks `ContentFileReader`, which includes the links, for content that the records lack.

A read-only open before the real one was rejected. It replays the log twice, and its checks miss a lost flush of the content alone.

**Cost.** One link for each file, and three syncs of directories, at each start. A salvage always indexes the blob files.

**Test.** `MetadataDamageTest.keepsKeysThatTheThirdNodeMissedAfterTheManifestLostItsEnd`.
