# An upsert returned its rows in the order of its join

**Found by** a model-run tester of clients.

**Symptom.** Django pairs the keys from `RETURNING` with its objects by index. It stored 11,999 of 12,000 invoices under another shipment.

**Cause.** Only point writes kept the order of the source. The key join and DuckDB emit the order of the target, and a catch-up put its rows last.

**Fix.** `SourceOrder` numbers the source rows of an `INSERT` or `MERGE`, and `ReturnedRows` sorts by that number. A sort in the plan was rejected, since it excludes the key join.
A recomputed row keeps its number. A write with `RETURNING` is not distributed.

A model-run tester of the fixes showed that the rows of one call of a lateral `unnest` or `generate_series` had the same number, and so the order of the join. They are now numbered after that call.

A source that started from a table, as in `FROM batches, unnest(ids)`, got no numbers at all, and the manual was first changed to require `ORDER BY`. It is now numbered after the call, and the table's conditions
move below the numbering, where they still reach indexes and guard the call. A join above a list also changed which row of a repeated key applied first, so an upsert now sorts such a source by the same numbers.

**Cost.** The source is numbered on one thread. A catch-up that returns a further key runs the statement again whole.

**Sort keys.** A model-run tester of transactions found that a recomputed row keeps its number although its sort key has changed. The rows and the stored data are correct, but their order is that of the first run.

**Failed attempt.** A catch-up ran the statement again whole if any source table had changed, unless the source was sorted by the target's primary key or took its keys from an unchanged list.
A model-run tester of foreign keys showed that an upsert or `MERGE` of 60,000 rows with `RETURNING` then got 40001 beside ingest in 12 of 12 runs, even if its order was undefined or could not change.
That is worse than the bug, so it was reverted. An exact fix must keep the sort key of each returned row.

**Partial fix.** A write of up to 10,000 rows whose sort reads a table runs again whole if a recomputation yields a change, until one run is slow. So it costs at most one slow run.
That does not apply once the result is sent, or in a block if the write generates values, which a later statement may have read. The other writes are **still open**.

**Test.** `ReturningOrderTest`, where `ingestIntoTheSourceCausesNoCompleteRerun` fails with that attempt. `SharedDataTest.returningFollowsASortKeyThatACatchUpChanges` covers the partial fix.
