# A node that starts behind a rejecting firewall evicts all healthy nodes

**Found by** a model-run tester of ownership under faults.

**Symptom.** The node recorded all others as crashed and took their databases, although their heartbeats continued. Sessions lost their locks.

**Cause.** `RegistrationCheck` stopped waiting once all pings were refused, before any node's next heartbeat.

**Fix.** It also requires three heartbeat intervals without a change, as the failure detector does.

**Cost.** After a power loss of all nodes, the first registers up to 1.5 s later.

**Test.** `NodeStartTest.evictsNoNodeThatRefusesConnectionsButRenewsItsLeases`.
