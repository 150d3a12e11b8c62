# One large value ended every compute node

**Found by** a model-run tester of connectors.

**Symptom:** Each owner in turn ran out of heap, also after a restart.

**Cause:** The driver allocates a message of any size.

**Fix:** `MessageInput` reads the length first, charges large messages to the pool, and refuses oversized rows and arrays with 54000. It needs one protected field of the driver. Every run is also a recorded attempt, whose exits are forgotten only once the backlog is applied.

**Cost:** A change of over a 24th of the heap stops the subscription. Two kills during one copy or backlog suspend it for a while.

**Test:** `SubscriptionIntegrityTest.refusesARowThatExceedsTheHeap` and `SubscriptionSuspensionTest`.
