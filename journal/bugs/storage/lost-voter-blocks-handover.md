# A voter that died during a shard move stopped the shard for good

**Found by** a model-run tester of storage.

**Symptom.** A voter that was neither source nor target was killed in step 2 of a move. The shard stopped, and `remove-node` never returned.

**Cause.** The handover waited for both other replicas, and a lost member was replaced only after the move.

**Fix.** With all witnesses, a target that has its predecessor's state needs only one replica's answer, and then pairs as a restarted node would. The witnesses refuse a second pair with the predecessor, as they refuse any old disk. Without witnesses, the declaration of the loss decides: the lost node is the one bad disk, so the target trusts its copy and votes with the remaining replica.

**The wait that remains** is that of a lost node's successor. Removing it had failed 0 of 6,000 seeds, so no test needed it. `letsNoSuccessorOfALostNodeVoteUntilBothOtherReplicasKnowOfIt` now does: without the wait, two pairs both created one key.

**Limit.** Without witnesses, a loss cannot be declared if the stopped shard holds the map. The node must then be replaced at the same address.

**Tests.** In `RecoveryScenarioTest`, also `rebuildsVoterThatIsLostDuringAHandover` and `servesWithWitnessAfterVoterFailsDuringAHandover`.
