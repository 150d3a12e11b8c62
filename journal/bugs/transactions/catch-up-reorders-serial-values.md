# After a catch-up, serial values did not follow `ORDER BY`

**Found by** a model-run tester of the core. The select list case showed up in the test of the fix.

**Symptom.** `INSERT INTO ranking (player, score) SELECT ... ORDER BY score DESC` gave the best player the last position, after a concurrent
change of that player's score. An explicit `nextval` in the select list followed the scan order even without a catch-up.

**Cause.** `KeyRecomputation` took a new value for the changed key alone. The binder computes a select list below its sort, and only
row-by-row queries moved `nextval` above it.

**Fix.** A recomputation that stores a new sequence value for a row of an ordered source makes the statement run again whole (`SequenceCalls`).
One that only updates rows, and stores no such value, stands. `PhysicalPlanner` moves `nextval` above the sort in every query, and
`currval` and `lastval` move with it.

The first fix applied to every write. A model-run tester of it found that the usual deduplicating `MERGE` into a table with a serial column then never committed beside ingest.
So only a plain `INSERT` with `ORDER BY` always runs again whole. Another write does so if it has up to 10,000 rows, until one run is slow. Otherwise its changed keys take later values, as rows of a large parallel insert can.

**Cost.** A large plain `INSERT ... ORDER BY` with a serial column gets 40001 after two slow runs if it must catch up and its source keeps changing.

**Still open.** The order of those larger writes, and that of `nextval` with `DISTINCT ON`, in a correlated scalar subquery, or in an ordered subquery under another `ORDER BY`.
No fix was tried for the three query forms. `SequenceKnownIssuesTest` has two tests that are expected to fail.

**Test.** `SequenceRerunTest.catchUpKeepsSerialValuesInSourceOrder`, `largeWriteRunsAgainWholeOnlyIfItIsASortedInsert`, `orderedUpsertRecomputesOnlyAnUpdatedKey` and `nextvalInASelectListFollowsOrderBy`.
