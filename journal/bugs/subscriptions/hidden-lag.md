# A silent or stopped subscription showed no lag

**Found by** a model-run tester of connectors.

**Symptom:** The lag stayed at milliseconds, and a silent connection was never replaced.

**Cause:** Idle commits used the local clock, and polling had no timeout.

**Fix:** `ReplicationStream` requests replies and fails after 60 s without one. An idle commit counts as current only if it has reached the publisher's earlier position, and the lag of a stalled subscription grows.

**Cost:** One more small query on the publisher every 5 to 10 s.

**Test:** `SubscriptionIntegrityTest.showsAGrowingLagWhileItIsStopped`. No JUnit test waits for the 60 s.
