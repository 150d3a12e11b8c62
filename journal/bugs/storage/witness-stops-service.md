# Adding or pausing a witness stopped a healthy store

**Found by** a model-run tester of storage.

**Symptoms.** During the rolling restart that adds the first witness, no write committed while the second node was down. With the witness paused, reads that overlapped a write took 2 to 4 s.

**Causes.** One restarted node raised the map's witness count, and the other processes had no address for the witness. If the third reply differed, a client waited for the witness until the round's deadline.

**Fix.** The map holds the witnesses' addresses. A process uses them only if the map has its own address for a storage node, so a copied cluster does not reach the original's witness. Once three replicas have voted, a client waits 20 ms for a witness. It then uses the third reply in its quorum, which the second confirms, or repeats the round.

**Failed attempt.** Doubling that wait at each retry made the read of a key that one replica had missed take 3.9 s. It now doubles only if the first two replies differ, or the third is unusable.

**Tests.** `StorageRepairTest.servesClientAndNodeThatWereStartedBeforeTheWitnessWasAdded`, `RecoveryScenarioTest.readsKeyThatOneReplicaMissedWhileWitnessIsPaused`.
