# Writes resumed late after a hung disk and a restart

**Found by** the store's simulation: seed 4027093 with partial disk faults, the only failure among 50,000 seeds.

**Symptom.** One node's disk hangs while another node restarts. Writes resume after 5.6 s instead of 5. With a longer wait, the seed passes all other checks.

**Cause.** Not confirmed. The suspect is the 5 s timeout of `DiskWatchdog`, after a late write. The bug is open, and no fix was tried.

**Test.** `StoreSimulationTest.resumesInTimeIfADiskHangsDuringARestart` is expected to fail.
