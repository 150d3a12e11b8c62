# Writes that a trusted old disk has lost reappear with the third node

This bug is open.

**Found by** a model-run developer, who looked for the flaw of [`--accept-data-loss`](bug-old-disk-after-accepted-data-loss.md) in `--trust-disk`.

**Symptom.** A and C accept a write that B misses. A's disk is rolled back, and the operator trusts it while C is down. The key reads as absent. Once C returns with its disk, the key can be present again, depending on the quorum that next settles it. By reading, this can mix two histories of a database.

**Cause.** C keeps each record that has not been rewritten. No node knows that the operator's word was wrong.

**Failed attempt.** The trusted rejoin made C's disk provably old. The write stayed absent, but C then counts as a bad disk even if the trusted one was current. With B's disk replaced, the shard did not recover, and `RecoveryScenarioTest.keepsWritesOfTrustedDiskWhenItsPartnerIsReplaced` failed. It would also delete the last copy of acknowledged writes without the operator's consent.

**Workaround.** If the trusted disk has lost writes, empty C's directory before it returns.

**Test.** `StorageMajorityTest.restoresNoWriteThatATrustedOldDiskHasLost`, a known issue.
