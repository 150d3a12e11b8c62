# A connected storage majority did not serve, in three cases

**Found by** the project's own fault tests; a model-run tester of storage reproduced them. Nodes are A, B and C, and W is the only witness. Each history has one bad disk.

## A was excluded, B is down, and A returns empty: fixed

Pairing refused every empty disk. But C has been complete since the exclusion, has not restarted, and W shows that no pair has excluded it. A now copies everything from C and then pairs with it. If that pairing is interrupted just after its fence, C is no longer complete, and the two wait for B as before.

**Test.** `RecoveryScenarioTest.refillsEmptyExcludedDiskFromTheOnlyRunningNode`.

## A and W are down: must not serve

With one witness, B and C must not serve:

1. B and C acknowledge a write x.
2. Both stop, and B's disk is rolled back to before x.
3. A, B and W start.

Their disks are exactly those of a run without x, in which two nodes and all witnesses must serve. They would report x as absent. A second model-run developer checked this history. A second witness avoids the outage.

A third developer considered letting all three nodes exclude a silent W, so that B and C could serve if A fails later. A would then have to refuse step 3 even if B's disk is intact, although the released guarantee requires it to serve. The sets {B, C} and {A, B, W} share only B, so both can be quorums only if B's disk is never old.

**Failed attempt.** Commit 437bb267 gave local clusters a second witness, and this case then served. But a pairing needs all witnesses, so a script that replaces a disk and starts the documented nodes by name no longer finished. We reverted it.

**Test.** `StorageMajorityTest.servesWithoutTheOnlyWitnessAndOneNode` is expected to fail.

## A was excluded, B and C stop, and A and B start: must not serve

1. B and C are complete, and acknowledge x without W, as they must if W is cut off.
2. Both stop, and B's disk is rolled back to before x.
3. A and B start.

A, B and W cannot tell this from a run in which B's disk is current, and serving would lose x. Attesting every write of a complete pair would show the rollback, but the pair would then stop whenever W does. That replaces one outage by another, and adds a sync to each write while a node is down.

The second developer found no protocol that serves in both cases, with any number of witnesses. If the pair attested only while it reaches a witness, step 1 could still happen with all witnesses cut off, and a witness cannot tell that from a crash of B and C. The released guarantee lets the pair serve then, so it stays. `--trust-disk` on B ends the outage, on the operator's word that step 2 did not happen.

**Test.** `StorageMajorityTest.servesAfterTheExcludedNodeAndOneOtherRestart` is expected to fail.
