# A node that was lost while the map's shard moved could not be removed

**Found by** the model-run developer who fixed the same outage for other shards.

**Symptom.** Without witnesses, a voter died during the handover of the shard that holds the map. `remove-node --lost` timed out, and only a replacement at the same address helped.

**Cause.** The successor votes without the dead node once the map marks it as lost, and writing that mark needs the successor's vote.

**Fix.** If the map is unavailable during such a handover, the command sends the declaration to the shard's replicas, and tries again. A replica keeps it in memory for that version of the shard, until the node answers. It permits only what the mark permits: the other disks count as intact. If the removal needs a replacement first, the shard now serves, so one can be added.

**Cost.** The first attempt takes 5 s.

**Tests.** `RecoveryScenarioTest.removesLostVoterOfTheMovingMap`. The random simulation cuts such a voter off, declares it lost, and lets it return unaware.
