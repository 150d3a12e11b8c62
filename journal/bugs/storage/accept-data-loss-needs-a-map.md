# --accept-data-loss had no effect if the intact node had restarted

**Found by** a model-run tester of the operator's tools. No release had the option.

**Symptom.** Two disks were emptied while the cluster was stopped. All three nodes stayed `recovering`, although one was started with the option.

**Cause.** To keep out a [foreign disk](foreign-storage-disk.md), an empty node takes its first shard map only from two nodes, or from one that has been in a quorum since its start. Neither was possible.

**Fix.** With the option, a node also takes the map from one node if two nodes report that they have no cluster id.

**Cost.** None without the option.

**Test.** `RecoveryScenarioTest.rebuildsTwoEmptyDisksFromARestartedNodeOnlyIfDataLossIsAccepted`.
