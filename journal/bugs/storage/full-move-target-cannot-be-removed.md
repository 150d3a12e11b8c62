# A node that filled while it received a shard could not be removed

**Found by** a model-run tester of the operator's tools.

**Symptom.** A node with too small a disk was added. Its move never ended, and neither did `shards remove-node` of that node.

**Cause.** A handover or a rebuild ended only when its target held every blob, and a moving shard starts no other move.

**Fix.** A target that is being removed hands its replica back to the source, by the usual handover. In a rebuild it hands it to another node, and the lost node stays in the map until that has ended.

**Rejected.** Ending the move without the blobs: the source would delete one of only two copies.

**Cost.** The removal of a lost node also waits for a running handover from a draining node.

**Test.** `RecoveryScenarioTest.removesNodeThatFillsWhileItReceivesAShard`.
