# After a recovery option, an intact disk destroyed the only copy of commits

**Found by** a model-run review of the documents; a model-run tester of storage reproduced it.

**Symptom.** `--trust-disk` was used on a disk that had lost 10 commits. The third node returned with them, removed them and became `up`. A lost disk that returned after `--accept-data-loss` did the same.

**Cause.** The [earlier fix](trusted-old-disk-restores-lost-writes.md) makes the third node discard what the pair lacks, because such records may be unfinished writes and must not reappear.

**Fix.** If the third node has a log entry that the pair lacks, it keeps its records and is silent, until the operator chooses a history. In every other case, and with `--accept-data-loss`, it first makes a node directory of hard links in `discarded/`, from which a cluster can be rebuilt.

**Rejected.** Merging the lost commits back: the pair may have written other entries with the same numbers. Staying out for every discarded record: only log entries are commits of a database.

**A single commit.** The first fix required two consecutive entries, which prove that the first was acknowledged, and so still discarded a single lost commit. It also overlooked entries whose numbers the pair had used again and trimmed. No rule can tell the last entry from an unfinished one: the disks are the same if the trusted node crashed just before its sync, and if it synced, acknowledged and was rolled back. So the operator decides.

**Cost.** After a correct use of `--trust-disk`, a third node with an unfinished commit needs `--accept-data-loss`. The shard has two replicas until the operator decides. `discarded/` keeps its files until it is deleted.

**Tests.** In `DiscardedWritesTest`: `keepsCommitsThatATrustedDiskHasLost` and `preservesLostDiskThatReturnsAfterAcceptedDataLoss`. `TrustedDiskScenarioTest.keepsSingleCommitThatATrustedDiskHasLost`.
