# The outcome of a 40003 was asked of only one watcher

**Found by** a model-run review of the failover fixes, as a lead.

**Symptom.** A node that was cut off from the owner and its first watcher did not store the outcome, although another watcher could have decided it.

**Cause.** `resolveThroughWatcher` took the first watcher, whether it answered or not.

**Fix.** It asks them in turn.

**Cost.** Up to two more timeouts of 1 s in each background attempt.

**Test.** `OutcomeLookupTest.storesTheOutcomeThroughTheOnlyReachableWatcher`.
