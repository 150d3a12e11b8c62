# Groups that share cores delay each other

**Found by** model-run benchmarks.

**Symptom.** With all nodes on 2 cores, a flood in one group raised another's p99 to [1.4 s](../../isolation.md#everything-on-two-cores). The promise is 200 ms.

**Cause.** Admission bounds a node's work by the cores that it sees, and each node sees the shared ones. Scans run at idle priority, but parsing, light queries, commits and refusals do not. Each node has its own
session, so Linux already weights the nodes equally, and a busy one takes its equal share from the others.

**Attempt.** CPU weights. The flooding node's scheduling group got the least weight (`echo 19 > /proc/PID/autogroup`), which is more than the product could do, since it does not know which group will flood.
`bench overload --rows 1000000 --multiple 0.25 --connections 200 --seconds 8 --floods JOINS,COMMITS,COPIES` ran with all nodes on 2 cores of an idle machine, three times each on 13aa3cd3 and b697452f, with and without the weight.
All 12 runs reported that the other groups were not isolated. With the weight, the flood was no longer refused in time: it had under 40 refusals, and 1,894 to 12,898 without. The latencies of these runs were not kept,
so it is not known how much of the miss remains without any flood.

**Open.** What remains is tuning, not a needless wait. Give each group its own cores, as a local cluster does from 14.

**Test.** `SharedCoreTest`, which is expected to fail.
