# Nodes at new addresses stayed unreachable

**Found by** a model-run tester of stress.

**Symptom.** After two storage nodes returned at new addresses, the compute node stayed `unavailable`.

**Cause.** `RpcClient` kept the address that it was created with.

**Fix.** It resolves the name for each connection, on a thread of its own. The default resolver of Netty would block the event loop, and so all other connections.

**Cost.** One short-lived thread for each connection attempt to a host name.

**Tests.** `HostResolutionTest`.
