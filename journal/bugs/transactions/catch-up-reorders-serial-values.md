# After a catch-up, serial values did not follow `ORDER BY`

**Found by** a model-run tester of the core. The select list case showed up in the test of the fix.

**Symptom.** `INSERT INTO ranking (player, score) SELECT ... ORDER BY score DESC` gave the best player the last position, after a concurrent
change of that player's score. An explicit `nextval` in the select list followed the scan order even without a catch-up.

**Cause.** `KeyRecomputation` took a new value for the changed key alone. The binder computes a select list below its sort, and only
row-by-row queries moved `nextval` above it.

**Fix.** A recomputation that stores a new sequence value for a row of an ordered source makes the statement run again whole (`SequenceCalls`).
One that only updates rows, and stores no such value, stands. `PhysicalPlanner` moves `nextval` above the sort in every query, and
`currval` and `lastval` move with it.

**Cost.** A large ordered insert with a serial column gets 40001 after two slow runs if its source keeps changing.

**Test.** `SequenceRerunTest.catchUpKeepsSerialValuesInSourceOrder`, `orderedUpsertRecomputesOnlyAnUpdatedKey` and `nextvalInASelectListFollowsOrderBy`.
