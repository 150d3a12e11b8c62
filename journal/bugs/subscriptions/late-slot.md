# Commits between the copy and a late slot were lost

**Found by** a model-run tester of connectors.

**Symptom:** With `create_slot = false`, the copy ran before the slot existed.

**Cause:** The copy neither checked the slot nor stored a position.

**Fix:** It does both. A stored position of 0 is checked against the copy's position.

**Cost:** None.

**Test:** `SubscriptionIntegrityTest.copiesOnlyOnceTheSlotExists`.
