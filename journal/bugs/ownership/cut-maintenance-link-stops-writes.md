# One cut link to the maintenance node stops a database's writes

**Found by** a model-run tester of ownership under faults.

**Symptom.** The maintenance node could not reach one of two owners. That owner's unflushed rows reached the limit, and its writes got 53000 while all nodes were `up`.

**Cause.** `RewriteFailures` timed one failure period for the node, and a commit to any database ended it.

**Fix.** Each database has its own period. It outlasts the handover, so a node that fails again gives up at once.

**Cost.** One database without a reachable owner moves all of the node's maintenance.

**Test.** `MaintenanceFaultTest.anotherNodeFlushesIfTheMaintenanceNodeReachesOnlyOneOfTwoOwners`.
