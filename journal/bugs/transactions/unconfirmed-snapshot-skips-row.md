# A write skipped rows on a stale snapshot

**Found by** a model-run tester of histories.

**Symptoms.** `INSERT ... VALUES (1), (2) ON CONFLICT DO NOTHING` skipped key 1 although its deletion had been acknowledged on another node. `EXPLAIN
ANALYZE DELETE` missed acknowledged rows. Review found the same for each write after a transaction's first statement, and for errors other than 23505.

**Cause.** A run on an unconfirmed snapshot counted if it changed any row, but the owner validates only the changed rows.

**Fix.** The run counts only if it changed every listed row. Otherwise the session confirms the head and runs the statement again, still in a shared
commit. A transaction that may write later on the same snapshot confirms it when it takes it. Confirming at the first write does not work, because
earlier commits can then no longer be told from concurrent ones. `COPY FROM` confirms the catalog before it reads its input.

**Cost.** One storage round trip for each such statement, each `COPY FROM`, and each `REPEATABLE READ` or `SERIALIZABLE` block or query string that is
not `READ ONLY`. Not measured.

**Test.** `StaleSnapshotTest.writeSeesAcknowledgedCommit`.
