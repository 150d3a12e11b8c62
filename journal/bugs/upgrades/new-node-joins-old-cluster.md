# A node of a new release stopped a running cluster of an earlier one

**Found by** a model-run tester of operations.

**Symptom.** One node was started after the installation was updated. It rewrote the topology, and every login on the other nodes failed.

**Cause.** The releases had the same protocol version, and on S3 there is no handshake at all.

**Fix.** The protocol version is raised. Before it writes, a node refuses storage that has advancing heartbeats but no cluster identity. Earlier releases cannot read the new topology.

**Cost.** 3 s at the first start after an upgrade, if a node had not shut down gracefully.

**Tests.** `NodeStartTest.refusesStorageOnWhichANodeRunsWithoutAClusterIdentity`.
