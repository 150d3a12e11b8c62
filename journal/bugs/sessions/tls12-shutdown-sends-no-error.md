# An idle TLS 1.2 client got no 57P01 at a shutdown

**Found by** a model-run tester of the operator's tools.

**Symptoms.** After SIGTERM, the client saw only a closed connection. Clients with TLS 1.3 or without TLS got 57P01.

**Cause.** The node ends a session's read by shutting down the socket's input. TLS 1.2 has no half-closed state, so Java closed the output too.

**Fix.** The TLS layer sees that shutdown as a timeout, which leaves the connection writable.

**Cost.** None.

**Test.** `DeploymentTest.computeNodeWaitsForStorageAndThenServesOverTls`.
