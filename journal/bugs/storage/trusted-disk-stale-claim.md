# After `--trust-disk`, an empty disk was refilled from a stale node

**Found by** a model-run tester of storage, by reading; a simulated scenario confirmed it.

**Symptom.** Without witnesses, B and C excluded A. C was cut off, and A voted with B on a trusted disk. B's disk was then replaced, and the writes of A and B were gone.

**Cause.** C still claimed to be complete, so B copied from C alone and excluded A.

**Fix.** A claim is void if the excluded replica answers and has rejoined since. If A is unreachable too, nothing shows that; the manual therefore asks to stop the third node's process, which ends its claim towards an empty disk.

**Test.** `RecoveryScenarioTest.keepsWritesOfTrustedDiskWhenItsPartnerIsReplaced`.
