# cluster stop left the nodes of an interrupted start running

**Found by** a model that followed a tester's lead, on real processes.

**Symptoms.** `cluster start` was interrupted just after it had spawned the nodes. A `cluster stop` that waited for it printed "The cluster is stopped", and all six nodes then started.

**Cause.** Commands found a node by the lock in its directory, which its JVM takes only after it has started.

**Fix.** The launcher records each process id. Without a lock holder, commands use that process if its command line names the directory.
A `kill -9` between one spawn and its record can still hide that node until it has its lock.

**Cost.** One small file in each node's directory.

**Test.** `InterruptedCommandTest.stopEndsTheNodesOfAnInterruptedStart`.
