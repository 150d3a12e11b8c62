# A node reported lost commits after `--trust-disk`, although none was lost

**Found by** a model-run developer, with seed 700813 of the store simulation, trusted starts and the latest cluster format.

**Symptom.** A node with an old disk stayed `recovering`. It reported acknowledged writes that its peers had lacked, and advised rebuilding them from it, which would have lost their later writes.

**Cause.** The third node had just adopted the trusted history. That removes its records of the keys that were rewritten since, and leaves the new ones to its rejoin. The node with the old disk compared its log entries with that node in between, and took the absent keys for lost ones.

**Fix.** A comparison prefers a peer that has created the history or has rejoined in it. If only another answers and lacks log entries, the node tries again instead of suspending its replica. It discards nothing meanwhile.

**Cost.** A real loss is reported only once such a peer answers.

**Test.** `StoreSimulationTest.passesTheSeedOfAnOldDiskDuringAnAdoption`.
