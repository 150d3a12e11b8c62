# The initial copy took a rewritten table as empty

**Found by** a model-run tester of connectors.

**Symptom:** A table that the publisher rewrote while an earlier one was copied stayed empty, without an error.

**Cause:** Each table was locked only at its own `COPY`, and a rewrite ignores older snapshots.

**Fix:** The copy locks all tables first, and restarts if a name, file or partition differs from its snapshot.

**Cost:** The publisher's DDL on these tables waits for the whole copy.

**Test:** `SubscriptionIntegrityTest.copiesATableThatIsRewrittenAfterTheSnapshot`.
