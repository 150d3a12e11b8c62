# CREATE SUBSCRIPTION ignored timeouts and cancel requests

**Found by** a model-run tester of connectors.

**Symptom:** It waited for the publisher's open transactions, and then took effect.

**Cause:** The command had no `Cancellation`.

**Fix:** Each request to the publisher is cancellable. The slot is temporary while it waits, so a cancelled statement leaves none.

**Cost:** Creation briefly needs two slots.

**Test:** `SubscriptionIntegrityTest.timesOutWhileThePublisherHasAnOpenTransaction`.
