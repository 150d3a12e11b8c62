# A full disk on the maintenance node stopped ingest

**Found by** a model-run tester of resource exhaustion, from a model's design review.

**Symptoms.** After 130 MB of ingest, every small write got 53000 indefinitely. All nodes were `up`, and the ETL node was idle.

**Cause.** A flush writes its file to the local cache first. It was retried without limit, and the assignment of maintenance depended only on which nodes were up.

**Fix.** `RewriteFailures` counts failures of the disk, and commits that reach no owner. A failing node enters itself in the object `catalog/maintenance-failures`, and all nodes
assign maintenance as if it were down. After a disk failure its state is `degraded` until a probe of 32 MiB succeeds.

**Rejected.** Withholding the heartbeat would also take the node's leases, and would stop a cluster of one compute node. A flag in the heartbeat would make each node read those of all maintenance nodes.

**Cost.** Each compute node reads one small object every 2 s. While a node is failing, maintenance uses the cores of another group.

**Test.** `MaintenanceFaultTest.anotherNodeFlushesWhileTheCacheDirectoryIsNotWritable`.
