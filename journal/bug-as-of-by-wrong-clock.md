# AS OF chose a version by a wrong clock

**Found by** a model-run review of the journal, and then shown in-process.

**Symptom.** With two nodes whose clocks differed by hours, or on a node whose clock was outvoted, a recent time silently selected another version.

**Cause.** The median cannot decide between two clocks, and `now()` is always the local one.

**Fix.** A time gets 22023 on an outvoted node, and if it or the last commit is in the future by either middle clock. Refusing every time while two clocks differ was rejected, since the
recorded times may all be right. Still open: times that a lone node, or one of two, has recorded by a wrong clock. Without a reference, that log equals a right one.

**Cost.** Lookups by time fail on such nodes until the clock is corrected.

**Tests.** `SnapshotRetentionTest`.
