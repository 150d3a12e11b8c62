# Catch-up assumed that untraced inputs were unchanged

**Found by** model-run testers of transactions and of SQL.

**Symptoms.** A job stored the old `current_version` beside the rows of the new snapshot. Later statements kept the first value of a write's
`set_config`. A role that had been revoked or dropped read and overwrote newer rows at its commit. Review added `pg_table_size`, `current_schema`,
`pg_settings`, `DROP OWNED`, the argument of `AS OF`, and order-dependent aggregates.

**Cause.** A statement was kept unless its tables or the catalog had changed.

**Fix.** `UntracedInputs` lists the system relations that depend only on the catalog; any other makes the statement run again whole. `Determinism`
lists the aggregates that ignore the order of their rows. A statement keeps its first `pg_settings`, `pg_cursors` and `AS OF` version. A write with
`set_config` disables catch-up, and a `DROP OWNED` that would drop further relations is 40001. Each round and each commit repeats the privilege checks
if the access policy has changed.

**Cost.** A bulk write that joins a grouped float sum or an unordered `array_agg` on other columns than its key runs again whole, so it can get 40001
beside ingest.

**Test.** `CatchUpInputTest`.
