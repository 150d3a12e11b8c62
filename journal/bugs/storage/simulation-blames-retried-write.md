# The simulation took a retried write for a discarded one

**Found by** a model-run developer, in a long run of `StoreSimulationTest.staysLinearizableWhenIntactDisksAreTrusted`.

**Symptom.** With seed 1018, a node seemed to have refused to rejoin because of an acknowledged write that its trusted peers had lost. The history was linearizable.

**Cause.** The check was wrong, and no write was lost. A trace of the key on each node showed:

| Time, ms | Event |
|---|---|
| 272 | Only node 1 accepts the first attempt of a `create` |
| 512 to 711 | Nodes 0 and 2 pair with `--trust-disk`. Neither has that attempt |
| 750 to 895 | Node 1 finds that they lack it, and later refuses to rejoin, as it must |
| 905 to 907 | All three accept the client's second attempt |
| 1,000 | The simulated operator reads the key on node 1 |

The check identified a write by its content, which all attempts share, and read that content up to 1 s after the refusal.

**Fix.** The simulated node records the ETag that it reported in the comparison, which is unique to an attempt. No read or write may have returned that ETag. The check now also covers a record whose content is unreadable.

**Strictness.** We planted a bug that causes false refusals: `TrustedHistory.mayContainWrite` ignored the ancestors. Of the seeds 0 to 249, the old and the new check failed the same 17.

A model-run review found that the new check no longer required the write to be in the history, so ETags of different formats would have passed. It now requires that a node was asked to accept that ETag and each one that a client received for the key, and that the history has a write of that content.

Seed 31976 had been reported too. It passes with the old check at 6df2cec6 and b697452f, so its failure was not examined.

**Test.** `StoreSimulationTest.passesTheSeedOfAWriteRetriedAfterATrustedPairing`.
