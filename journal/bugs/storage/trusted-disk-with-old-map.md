# `--trust-disk` had no effect on a node with an old shard map

**Found by** a model-run tester of the operator's tools, from the code.

**Symptom.** A shard was split while a node was stopped. Started with `--trust-disk`, that node still waited for both peers.

**Cause.** The option was passed to the tasks of the shard versions on the disk, which end when the node adopts a newer map.

**Fix.** The replica holds the option, and passes it to its later versions until it first votes. This has no cost.

**Test.** `RecoveryScenarioTest.trustsDiskWhoseShardWasSplitWhileItsNodeWasStopped`.
