# A node whose disk hung, or that was being removed, was never replaced

**Found by** a model-run tester of storage.

**Symptom.** Its shards kept two replicas long after `storage.replacement_delay_seconds`, and `remove-node` waited for good.

**Cause.** The probe asked for the shard map, which needs no disk. And the flag `timed_out` meant both "is silent" and "joins again if it returns", so a draining node could not have it.

**Fix.** The probe is a status request, which a node refuses while its disk hangs. The node uses it too before it makes itself active again. The new flag `removal_requested` keeps a timed-out node draining if it returns.

**Cost.** The flag needs cluster format version 5, because the previous release would make such a node active.

**Tests.** In `PlacementScenarioTest`: `replacesNodeWhoseDiskHangsAndTakesItBack` and `finishesRemovalOfSilentNode`.
