# Writes resumed late after a hung disk and a restart

**Found by** the store's simulation: seed 4027093 with partial disk faults, the only failure among 50,000 seeds.

**Symptom.** One node's disk hung while another node restarted. Writes resumed after 5.6 s instead of 5.

**Cause.** For 5 s after a late write, `DiskWatchdog` allowed the next write 5 s. If a disk hung twice in a row, its peers could not begin to pair within the bound.

**Fix.** That timeout is 3 s. A client waits only 2 s for a vote, so a slower disk is of no use in a quorum.

**Cost.** A node whose syncs take 3 to 5 s no longer takes part in a rejoin.

**Tests.** `RecoveryScenarioTest.resumesWithinFiveSecondsIfADiskHangsAgainDuringARestart`. The seed passed with this change alone; later changes gave it other faults.
