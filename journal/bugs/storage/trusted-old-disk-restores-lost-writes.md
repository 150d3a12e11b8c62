# Writes that a trusted old disk had lost reappeared with the third node

**Found by** a model-run developer, who looked for the flaw of [`--accept-data-loss`](old-disk-after-accepted-data-loss.md) in `--trust-disk`.

**Symptom.** A and C accept a write that B misses. A's disk is rolled back, and the operator trusts it while C is down. The key reads as absent. Once C returned with its disk, the key could be present again, depending on the quorum that next settled it. Lost overwrites and deletes returned too. If C's epoch was ahead, its ballots even exceeded those of later writes.

**Cause.** C kept each record that had not been rewritten. No node knew that the operator's word was wrong.

**Fix.** A and B merge their records before they serve, and store a *trusted epoch* far above C's. Each of them alone then knows, for every key, what the shard has served. C's votes count only after it has discarded its earlier records that differ, and stored that epoch. If the operator was right, those are only unfinished writes. C never counts as a bad disk.

- The option covers one disk. Since C now discards writes, A waits until B's disk is known to be current, or is trusted too. Otherwise trusting the intact disk would lose the writes of the other.
- The shard map spreads between nodes outside its register, so C keeps a chosen map. A register that is older than the nodes' map accepts no further version.
- The epoch has random low bits. If A is rolled back again and trusted with C, B returns with another epoch of the same range. It stays out and keeps its data.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Make C's disk provably old | C counts as a bad disk even if the trusted one was current. With B's disk replaced, the shard did not recover |
| Keep C excluded until it has discarded its records | Safe, but C then needs both peers to rejoin. `RecoveryScenarioTest.keepsWritesOfTrustedDiskWhenItsPartnerIsReplaced`, in which it reaches only one, lost service. Now the epoch in each vote keeps C out, and a rejoining peer can correct C's records for it |

**Cost.** The pair serves only after copying the records on which the two differ. Blobs follow later.

**Tests.** `StorageMajorityTest.restoresNoWriteThatATrustedOldDiskHasLost`. `TrustedDiskScenarioTest` failed with 19 of 20 seeds before the fix, and passed 500 after it. `StoreSimulationTest.staysLinearizableWhenIntactDisksAreTrusted` gives the option to random starts of intact disks; 8,000 seeds passed.
