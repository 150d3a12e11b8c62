# A saturated owner gave 57P03, and unsent writes waited for a takeover

**Found by** a model-run review of the journal. The second symptom was then measured on a cluster whose owner was cut off from storage.

**Symptom.** Writes got "its owner is unreachable" although no node had failed. While an owner had no storage, each point write waited 1 s, and one that began
0.85 s before the takeover succeeded.

**Cause.** A writer stops sending once an abort has had no answer, and a long queue at the owner has that effect too. Point writes queued behind their node's undecided commit.

**Fix.** The refusal is 53000 if the owner answers pings and its log has grown in the last second. Sending the write anyway was rejected, because these refusals drain the queue.
Point writes leave their queue once the owner has failed to decide a commit.
With 700 clients and an owner on one shared core, two thirds of the remaining 57P03 errors arose while successors took over from that slow owner. A watcher now
reads the logs before it evicts an owner for slow writes.

**No safe fix for the rest.** An owner that gets no CPU for a second misses its ping, and writes get 57P03. A write to a paused or cut-off owner must get 57P03 within that same second.
Until then, the writer observes the same in each pair below, so any rule gives the wrong code for one of the two.

| Evidence | Lack of CPU | Fault with the same evidence |
|---|---|---|
| No ping response and no heartbeat, but the kernel accepts connections | No thread is scheduled | A paused process |
| No ping response, while heartbeats continue or the log grows | The RPC thread is not scheduled | A link that drops packets, as in `FailoverTest.refusesWritesToASilentOwnerWithoutSendingThem` |
| Earlier responses were late, or reported a high load | It continues | A busy owner that then fails, or a second pause |

A longer ping timeout would queue writes while no owner works. Both codes mean that the write was not applied, and should be retried.

**Cost.** Point writes that have waited for 0.1 s are not combined while a commit is undecided.

**Tests.** `SaturatedOwnerTest`, `StalledOwnerTest`, `FailoverTest.aSlowOwnerKeepsItsLeasesUntilItsSuccessorHasReadTheLogs`.

## A slow node that also lacks CPU

The discount for a lack of CPU also applied to the node's own decision to take its databases back. On an overloaded machine, `FailoverTest` saw an owner with writes of 400 ms
take its lease back 1 s after its eviction, and lose it again. That the discount caused it was inferred from the code. Only the report to the watcher is discounted now; a node takes no lease back until a probe is fast.
