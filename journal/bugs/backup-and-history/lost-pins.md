# An open snapshot lost its files

**Found by** a model-run tester of operations.

**Symptom.** 72000 on the successor of a hung process that resumed under the same id, and on the second read of a past version in one transaction.

**Cause.** The old process kept writing the pins and heartbeat of that id. The pin of a past version was published up to 2 s after its first use.

**Fix.** A registration names its process. A replaced process writes no heartbeat and refuses statements, and pins never replace those of a later
incarnation. It does not exit, since two supervised processes would then replace each other without end. A past version is pinned, published, and then checked
against the floor. That alone left a race, because the collector read the pins before it raised the floor; it now raises the floor first.

A model-run tester of the fix disabled a running node with a second process that registered and then could not bind its SQL port. That port is now checked first
(`ClusterInitializationTest`). A replaced process does not return when its successor stops, because the temporary tables of its sessions may be gone.

**Cost.** One conditional write for each newly read past version.

**Tests.** `SnapshotRetentionTest`.
