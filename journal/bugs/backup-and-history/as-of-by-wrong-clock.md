# AS OF chose a version by a wrong clock

**Found by** a model-run review of the journal, and then shown in-process.

**Symptom.** With two nodes whose clocks differed by hours, or on a node whose clock was outvoted, a recent time silently selected another version.

**Cause.** The median cannot decide between two clocks, and `now()` is always the local one.

**Fix.** A time gets 22023 on an outvoted node, and if it or the last commit is in the future by either middle clock. Times that were
recorded by a wrong clock need [a reference](commit-time-without-reference.md).

**Cost.** Lookups by time fail on such nodes until the clock is corrected.

**Tests.** `SnapshotRetentionTest`.
