# A lease moved to a node that had just refused the database

**Found by** a model's review, as a suspicion.

**Symptom.** A stopping or slow owner lost a database to a watcher whose heap was too small for it, although a larger node, or the slow owner itself, could have served it.

**Cause.** A stopping owner asked only its first watcher, which got the leases even if its load had failed. The eviction of a slow owner waited for the end of the load, but ignored its result.

**Fix.** A stopping owner asks its watchers by rank, within the same 10 s. A watcher that exceeds its heap limit does not evict a slow owner. Any other node [declines the lease](follower-tails-have-no-budget.md).

**Cost.** A slow owner keeps all its leases while no watcher has the heap for them.

**Tests.** `FollowerHeapTest.stoppingOwnerSkipsAWatcherThatRefusesTheDatabase`, `FailoverTest.aSlowOwnerKeepsTheLeasesForWhichItsWatcherLacksTheHeap`.
