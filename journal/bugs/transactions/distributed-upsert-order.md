# A distributed upsert stored a key's later source row

**Found by** a model-run tester of SQL.

**Symptoms.** In a group of two nodes, `ON CONFLICT DO NOTHING` from an `unnest` below `row_number()` stored the second row of 3,063 of 6,000 keys.

**Cause.** The division sorts the source by its key alone. Only a source with `ORDER BY` at its top was kept on one node.

**Fix.** A source that may repeat a key stays on one node if it contains any sort, `VALUES` list or table function. No other fix was tried.

**Cost.** Such upserts, as from `generate_series`, no longer use the group's other nodes.

**Tests.** `DistributedWriteTest.storesFirstRowOfEachKeyOfAnArray` and `storesFirstRowOfEachKeyOfASeries`.
