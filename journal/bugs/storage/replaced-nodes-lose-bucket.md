# A cluster lost its data bucket after all storage nodes were replaced

**Found by** a model-run tester of the operator's tools.

**Symptom.** After three `add-node` and three `remove-node`, a restarted compute node was refused the bucket. After the suggested `claim-bucket`, the running nodes got 57P03 for it.

**Cause.** Only a starting process updated the addresses in the bucket's claim. A running one compared the claim with the addresses that it had started with, at every heartbeat.

**Fix.** `add-node` updates the claim. A process compares addresses only until it has first accepted the bucket; after that, the token shows a claim by a copy.

**Cost.** `add-node` needs the bucket. If that is down, the node is added, and the command fails and should be repeated.

**Test.** `SplitStoreTest.runningProcessKeepsTheBucketWhileAllStorageNodesAreReplaced` and `DataBucketTest`.

## A start with an outdated configuration

**Found by** a model-run tester, by reading.

**Symptom.** A process whose configuration still named a removed storage node replaced the claim with its own addresses. A later one that listed only added nodes was refused.

**Fix.** A start only adds addresses, with a conditional write. `claim-bucket` still replaces them.

**Test.** `SplitStoreTest.keepsAddedStorageNodesInTheClaimAfterAStartWithAnOutdatedConfiguration`.
