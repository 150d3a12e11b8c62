# After a catch-up, serial values did not follow `ORDER BY`

**Found by** a model-run tester of the core. The select list case showed up in the test of the fix.

**Symptom.** `INSERT INTO ranking (player, score) SELECT ... ORDER BY score DESC` gave the best player the last position, after a concurrent
change of that player's score. An explicit `nextval` in the select list followed the scan order even without a catch-up.

**Cause.** `KeyRecomputation` took a new value for the changed key alone. The binder computes a select list below its sort, and only
row-by-row queries moved `nextval` above it.

**Fix.** A recomputation that stores a new sequence value for a row of an ordered source makes the statement run again whole (`SequenceCalls`).
One that only updates rows, and stores no such value, stands. `nextval` moves above the sort in every query, and
`currval` and `lastval` move with it.

The first fix applied to every write. A model-run tester of it found that the usual deduplicating `MERGE` into a table with a serial column then never committed beside ingest.
So only a plain `INSERT` with `ORDER BY` always runs again whole. Another write does so if it has up to 10,000 rows, until one run is slow. Otherwise its changed keys take later values, as rows of a large parallel insert can.

**Cost.** A large plain `INSERT ... ORDER BY` with a serial column gets 40001 after two slow runs if it must catch up and its source keeps changing.

**Third fix.** The physical planner made that move, for any projection directly below a sort. It missed a select list below `DISTINCT ON` or the ranks of an enum, and took a subquery's list for that of an outer `ORDER BY`.
The binder now does it (`PostponedCalls`), because only it knows which list belongs to the sort. The same applies to `setval`, `set_config` and the lock functions. As in PostgreSQL, the rows that `DISTINCT ON` removes no longer call them.

**Still open.** The order of those larger writes. In a correlated subquery, the values of one outer row follow the subquery's `ORDER BY`, but those of different outer rows are in no order, because DuckDB runs it as a join.

**Failed attempt for large writes.** A write of any size ran again whole until one run was slow. An upsert of 12,000 rows then kept its order, but all its ids changed. So a block that had read the id of one unchanged row got 40001, where it otherwise commits.
No other renumbering avoids that: a row that moves to the front needs a value below all others, which may have been sent.

**Failed attempt for correlated subqueries.** Row-by-row evaluation, forced with a `currval` call, gave PostgreSQL's values. But it took 8 to 14 times as long, and a `CREATE TABLE AS` of 3 million rows, which otherwise succeeds, exceeded its memory limit.

**Test.** `SequenceRerunTest.catchUpKeepsSerialValuesInSourceOrder`, `largeWriteRunsAgainWholeOnlyIfItIsASortedInsert`, `orderedUpsertRecomputesOnlyAnUpdatedKey`, `nextvalInASelectListFollowsOrderBy` and `nextvalFollowsTheOrderOfItsOwnQuery`.
`SequenceKnownIssuesTest` has two tests that are expected to fail.
