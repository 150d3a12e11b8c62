# A saturated owner gave 57P03, and unsent writes waited for a takeover

**Found by** a model-run review of the journal. The second symptom was then measured on a cluster whose owner was cut off from storage.

**Symptom.** Writes got "its owner is unreachable" although no node had failed. While an owner had no storage, each point write waited 1 s, and one that began
0.85 s before the takeover succeeded.

**Cause.** A writer stops sending once an abort has had no answer, and a long queue at the owner has that effect too. Point writes queued behind their node's undecided commit.

**Fix.** The refusal is 53000 if the owner answers pings and its log has grown in the last second. Sending the write anyway was rejected, because these refusals drain the queue.
Point writes leave their queue once the owner has failed to decide a commit.
With 700 clients and an owner on one shared core, two thirds of the remaining 57P03 errors arose while successors took over from that slow owner. A watcher now
reads the logs before it evicts an owner for slow writes.

**Still open.** In that run the owner also missed its heartbeats, and its storage requests timed out. Others cannot tell that from a pause, during which writes must get 57P03 within 1 s.
Longer timeouts would make those writes wait instead.

**Cost.** Point writes that have waited for 0.1 s are not combined while a commit is undecided.

**Tests.** `SaturatedOwnerTest`, `StalledOwnerTest`, `FailoverTest.aSlowOwnerKeepsItsLeasesUntilItsSuccessorHasReadTheLogs`.
