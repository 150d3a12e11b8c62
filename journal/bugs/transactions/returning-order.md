# An upsert returned its rows in the order of its join

**Found by** a model-run tester of clients.

**Symptom.** Django pairs the keys from `RETURNING` with its objects by index. It stored 11,999 of 12,000 invoices under another shipment.

**Cause.** Only point writes kept the order of the source. The key join and DuckDB emit the order of the target, and a catch-up put its rows last.

**Fix.** `SourceOrder` numbers the source rows of an `INSERT` or `MERGE`, and `ReturnedRows` sorts by that number. A sort in the plan was rejected, since it excludes the key join.
A recomputed row keeps its number. A write with `RETURNING` is not distributed.

A model-run tester of the fixes showed that the rows of one call of a lateral `unnest` or `generate_series` had the same number, and so the order of the join. They are now numbered after that call.

A source that started from a table, as in `FROM batches, unnest(ids)`, got no numbers at all, and the manual was first changed to require `ORDER BY`. It is now numbered after the call, and the table's conditions
move below the numbering, where they still reach indexes and guard the call. A join above a list also changed which row of a repeated key applied first, so an upsert now sorts such a source by the same numbers.

A model-run tester of transactions found that a recomputed row kept its number although its sort key had changed. Such a catch-up now runs the statement again whole,
unless the order cannot have changed: the source is unchanged, is sorted by the target's primary key, or takes its keys from an unchanged list.

**Cost.** The source is numbered on one thread. A catch-up that returns a further key, or recomputes a row while the order may have changed, runs the statement again whole. After two slow runs, that is 40001.

**Test.** `ReturningOrderTest`.
