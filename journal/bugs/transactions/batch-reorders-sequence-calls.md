# A batch or an upsert took and read sequence values out of order

**Found by** a model-run tester of the core.

**Symptom.** `INSERT ... VALUES ($1, nextval('s')) ON CONFLICT (id) DO UPDATE SET version = currval('s')` stored the last row's value in all rows
of a batch or a list. A batch of `UPDATE ... SET version = nextval('s')` for the keys 1, 1, 2 stored 1, 3, 2.

**Cause.** All source rows were evaluated before any action, matched rows before unmatched ones, and the second execution of a key after the first of all keys.

**Fix.** A write runs as a batch only if those steps keep the order of its sequence calls (`SequenceCalls.keepsExecutionOrder`), and it calls neither
`set_config` nor `setval`. If its action takes a value, each round has consecutive executions. An upsert or `MERGE` that needs row order looks up
each source row's target before it evaluates the next row.

**Cost.** The excluded batches run one by one. Inserts, upserts and merges with one serial default still run as batches.

**Test.** `SequenceRerunTest.batchTakesValuesInExecutionOrder`, `upsertActionReadsTheValueOfItsOwnRow` and `ordinaryWriteWithSequenceValuesRunsAsABatch`.
