# History expired while the cluster was stopped

**Found by** a model-run tester of operations.

**Symptom.** 72000 after 14 s of uptime with a retention of 75 s, although all objects were there.

**Cause.** Readers subtracted the retention from the wall clock.

**Fix.** They do so only once their node has run for the whole retention, and otherwise use the floor. The clock of the collector was rejected: its samples date checkpoints, not versions.

**Cost.** A recently started node serves a version until it is collected, which is somewhat after the retention.

**Tests.** `SnapshotRetentionTest.theRetentionDoesNotRunWhileTheClusterIsStopped`.
