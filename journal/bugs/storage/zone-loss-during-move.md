# The loss of a zone during a shard move stops the shard: open

**Found by** a model-run tester of storage.

**Symptom.** A zone with a storage node and one of two witnesses failed in step 2 of a move. The shard did not serve until the zone returned. No data is lost.

**Cause.** The departing replica stops voting. Its successor counts as a restarted replica, and so needs both peers or all witnesses.

**Attempts**, on paper only.

| Design | Obstacle |
|---|---|
| Hand the replica back | That changes the map, which may be in the stopped shard |
| Pair through the remaining witness | The failed witness may hold the only attestation of a write |
| The successor votes at once, because its predecessor has not restarted | A successor that voted with the failed peer, and then lost its disk, would copy the predecessor again and forget those votes. The predecessor must therefore grant this only once. It also does not help once the other two have excluded the successor, after 3 s |

The third design looks sound for short handovers. It was not implemented, because there was no time for the long simulation that a new way to vote needs.

**Test.** `ZoneLossDuringMoveTest` is expected to fail.
