# After `--accept-data-loss`, a returning disk restored the discarded history

**Found by** a model-run tester of the operator's tools.

**Symptom.** Two disks were rebuilt from a third that had missed 100 commits. One of the lost disks then returned and became `up`. The database's root named a checkpoint that no longer existed, and nobody could connect.

**Cause.** Nothing made the lost disks provably old. The returning one kept its records, and reads chose them for their higher ballots.

The option's other use had a similar flaw. It stored a key's last readable value under the ballot of the unreadable one. If a disk returned with that ballot's own value, reads returned either, and the digests showed no difference.

**Fix.** After its copy, the rebuild raises the epoch by 2^32, and the intact node records it as prepared and purged in one write. The increment is large because a lost disk may have epochs that no running node knows. Before that write, a lost disk that returns restores its writes. After it, every other disk is provably old. A crash on either side repeats the rebuild. The rebuild also fences the other damaged node, which may be rebuilding too.

A reverted value gets the successor of the lost ballot, and is then chosen in the current epoch.

**Rejected.** The purge's own two requests need a voting replica, and an intact node that has restarted does not vote.

**Cost.** `Fence` has a new field, so the intact node must run this release; otherwise the rebuild waits and logs that. A partly copied disk now discards the records that the intact node lacks. A full node reverts a value only once it has space for it. Nothing changes without the option.

**Limits**, by reading. A shard map of the discarded history is not withdrawn. Two lost disks that return together exceed the fault model. A second rebuild, from a disk that the first one had given up, need not outdate the disks of the first.

**Tests.** In `RecoveryScenarioTest`: `discardsRecordsOfALostDiskThatReturnsAfterAcceptedDataLoss`, `finishesRebuildAfterACrash` and `keepsRevertedValueWhenADiskWithTheDiscardedValueReturns`.
