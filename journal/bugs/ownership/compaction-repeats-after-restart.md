# Compaction rewrote the same files after each restart

**Found by** a model-run developer who read the code, after TPC-H at scale factor 3 had used 27 GB of disk. That run was not repeated, so its cause is unconfirmed.

**Symptom.** After a restart of maintenance, five files that compaction had just written were rewritten as five files. The old copies use storage until they are collected.

**Cause.** A file that ends at the writer's byte limit can have few enough rows to be merged. Only the compactor's memory recorded that it was full.

**Fix.** The file's descriptor records it, by the same rule: each output of a rewrite but the last.

**Cost.** The descriptor has a new optional field, `full`. Files of earlier versions lack it, so they can be rewritten once more, as can those of a bulk write.
A file that ended early because the write buffer was half full, at 8 MiB or more, now stays unmerged after a restart too.

**Test.** `CompactionSpaceTest.keepsByteLimitedFilesAfterARestart`.
