# A login with a default role could not drop its subscription

**Found by** a model-run tester of connectors.

**Symptom:** If the publisher's login had `ALTER ROLE ... SET role`, `DROP SUBSCRIPTION` failed with 42501.

**Cause:** `Publisher.releaseSlot` called `pg_terminate_backend` as the default role, which may not end the login's sessions. `releaseSnapshots` looked for sessions of that role, and found none.

**Fix:** Both act as the login, and then return to the default role.

**Cost:** Two more round trips for each call.

**Test:** `SubscriptionIntegrityTest.dropsASubscriptionWhoseLoginHasADefaultRole`.
