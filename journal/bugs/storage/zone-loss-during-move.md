# The loss of a zone during a shard move stopped the shard

**Found by** a model-run tester of storage.

**Symptom.** A zone with a storage node and one of two witnesses failed in step 2 of a move. The shard did not serve until the zone returned. No data was lost.

**Cause.** The departing replica stops voting. Its successor counted as a restarted replica, and so needed both peers or all witnesses.

**Fix.** A predecessor that voted until the handover holds every vote of its position, and so does an exact copy of it. If a peer and a witness are missing, such a successor fences the other peer and votes, like a replica that never stopped.

A successor that voted and then lost its disk would copy the predecessor again, and forget those votes. So the predecessor offers its votes only in memory, and every takeover consumes the offer with a conditional fence. A successor that bypassed a silent predecessor has raised the peers' epochs, which voids the offer too.

A successor whose final copy took over 3 s was excluded, which voided the offer. With two or more witnesses, the voters now postpone its exclusion while it, all witnesses and the offering predecessor answer.

**Rejected.**

| Design | Obstacle |
|---|---|
| Hand the replica back | That changes the map, which may be in the stopped shard |
| Pair through the remaining witness | The failed witness may hold the only attestation of a write |
| Let an excluded replica pair through one witness, and require all for a rejoin from a complete peer | It prevents step 3 below, but any restart of a voter would then stop a shard that has lost a zone |
| Postpone the exclusion of a silent successor too | Its replacement needs a complete pair |

**Limit.** The shard still waits if one of the three has restarted in step 2, or if the successor was silent for 3 s and was excluded. That is the state of any excluded replica, and it must not serve:

1. A and B exclude W, and are complete. A and the first witness fail.
2. W, B and the second witness acknowledge x.
3. They stop. B's disk is rolled back to before x, and B, A and the first witness continue, as a complete pair must. They report x as absent.

**A successor that cannot reach its predecessor** is never excluded while both answer the voters and all witnesses run. A model-run tester noted this, and it stays. An exclusion would not let the move finish, because the successor copies from a complete pair only if the map marks its predecessor as timed out. It would also void the offer, so that the shard would stay down after the loss of a zone even if the link returned. Without it, the shard serves through the restart of either voter, and the voters exclude the successor as soon as one witness fails. It stops if all witnesses fail within the same 3 s, until one returns. `ZoneLossScenarioTest.servesThroughSingleFailuresWhileTheSuccessorIsCutOffFromItsPredecessor` shows the single failures.

**Cost.** One more request in each handover. Until a slow handover ends, each write needs an attestation. Both nodes of the move need this release.

**Tests.** `ZoneLossScenarioTest`, and `StoreSimulationTest.staysLinearizableWhenZonesFailDuringHandovers`. `ZoneLossDuringMoveTest` shows the limit, and is expected to fail.
