# Commits recorded a wrong time that nothing could detect later

**Found by** a model-run review of the journal, and then shown in-process.

**Symptom.** After a lone compute node, one of two, or most nodes had committed with a wrong clock, AS OF and RESTORE by time silently chose another version,
also after the clocks were corrected.

**Cause.** Only compute nodes voted on the time, and a commit did not record that they had disagreed.

**Fix.** The storage nodes, or S3's `Date` header, vote too, from before a node's first commit. A single clock that all others contradict is corrected. Any
other disagreement is stored in the entry as a range, and the median of storage always counts, however many compute nodes contradict it. True times rise along the
log, so a lookup checks only the two entries around its time, and gives 22023 if the time is in the range of either.

**Rejected.** Trusting storage alone moves the bug to storage's clocks. A list of uncertain periods in each checkpoint would grow without bound, or refuse
all times during a constant skew of a few seconds. If all clocks have the same error, no reference is left, and that time is the cluster's.

**Cost.** One request to each of up to five storage nodes, or one GET, every 2 s for each compute node. A start waits 2 s for a paused storage node. Two
optional fields in log entries, and one in checkpoints. A wrong S3 clock now gives 22023 for times near commits.

**Tests.** `StorageClockTest`, `ObjectStoreContract.reportsTheClocksOfItsServers`.
