# After a recovery option, an intact disk destroyed the only copy of commits

**Found by** a model-run review of the documents; a model-run tester of storage reproduced it.

**Symptom.** `--trust-disk` was used on a disk that had lost 10 commits. The third node returned with them, removed them and became `up`. A lost disk that returned after `--accept-data-loss` did the same.

**Cause.** The [earlier fix](trusted-old-disk-restores-lost-writes.md) makes the third node discard what the pair lacks, because such records may be unfinished writes and must not reappear.

**Fix.** Two consecutive log entries that the pair lacks prove that the first was acknowledged. The third node then keeps its records and is silent, until the operator chooses a history. In every other case, and with `--accept-data-loss`, it first makes a node directory of hard links in `discarded/`, from which a cluster can be rebuilt.

**Rejected.** Merging the lost commits back: the pair may have written other entries with the same numbers. Staying out for every discarded record: any crash leaves unfinished writes, so the correct use of the option would need a second one.

**Limit.** A single lost commit cannot be told from an unfinished one. It is only in `discarded/`.

**Cost.** The shard has two replicas until the operator decides. `discarded/` keeps its files until it is deleted.

**Tests.** In `DiscardedWritesTest`: `keepsCommitsThatATrustedDiskHasLost` and `preservesLostDiskThatReturnsAfterAcceptedDataLoss`. `UnrecognizedDiskTest` is expected to fail.
