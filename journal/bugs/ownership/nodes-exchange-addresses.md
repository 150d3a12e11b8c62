# Nodes that returned with each other's address stayed unreachable

**Found by** a model-run tester of the operator's tools.

**Symptom.** Two storage nodes, or two compute nodes, restarted with exchanged IP addresses. A process that kept running never reached them again, although all nodes were `up`.

**Cause.** It reconnected through the JVM's DNS cache of 30 s to the wrong node. That node has the same secret, so the connection stayed open, and a name was resolved only for a new connection.

**Fix.** `RpcClient` resolves the name of an open connection every second, and closes the connection once the name no longer has its address. A failed lookup changes nothing. The JVM caches addresses for 2 s, and failures for 1 s.

**Rejected.** Reconnecting after a reply with the wrong node index covers only storage nodes.

**Cost.** One DNS query every 2 s for each host name that a process is connected to.

**Test.** `HostResolutionTest.reconnectsOnceTheHostNameNoLongerHasTheConnectedAddress`.
