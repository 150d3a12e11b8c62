# Journal

One entry for each design decision: the problem, the options with their measurements, and what failed. An entry describes the code of
its time. The [manual](../README.md#documentation) describes today's.

## Object store

- [The protocol of the replicated object store](store-protocol.md)
- [Adding and removing storage nodes online](store-growth.md)
- [Zones, and replacing a silent storage node](storage-placement.md)
- [What a commit costs the storage nodes](commit-path.md)
- [The main job on S3](s3-latency.md)
- [Wrong clocks and copied stores](clocks-and-copies.md)
- [Data in a bucket, the log on storage nodes](data-bucket.md)

## Ownership and commits

- [Ownership and the commit path](ownership.md)
- [Standbys and planned restarts](standbys.md)
- [Write gaps after partitions, power losses and restarts](failover-gaps.md)
- [Moving work off a slow machine](slow-nodes.md)
- [Latency and capacity of ingest](commit-latency.md)
- [Unflushed rows on nodes that do not read them](lazy-tails.md)
- [Many nodes, databases and files](metadata-scale.md)
- [Where the guarantees are weaker than the design's goals](limits-of-the-guarantees.md)
- [A cluster format version](cluster-format-version.md)

## Tables and indexes

- [Row identity, deletes and commit validation](row-identity.md)
- [Deletion masks and id sets in storage](delete-runs.md)
- [The descriptors of two million files](packed-descriptors.md)
- [Deleting old rows](retention.md)
- [Primary-key index](key-index.md)
- [Stored indexes](stored-indexes.md)
- [Tables that exceed the caches](large-tables.md)
- [The cost of a cold row](cold-reads.md)
- [Row slots](row-slots.md)
- [Finding a key without metadata](cold-key-lookups.md)
- [Updated rows, flushes and the bytes of a row](updated-rows.md)
- [Updates of wide rows](partial-rows.md)
- [Flush and compaction](compaction.md)
- [Garbage collection](garbage-collection.md)
- [History: past versions, restore and clone](history.md)
- [Changes and streams](streams.md)
- [Incremental materialized views](incremental-views.md)
- [Backup](backup.md)
- [DDL that discards data, and changes of column types](destructive-ddl.md)

## Writes and transactions

- [The CPU of an ingested row](ingest-cost.md)
- [The roofline of a commit](ingest-roofline.md)
- [One plan for what applications send](shared-plans.md)
- [Point writes in every form](point-writes.md)
- [Upserts of hot keys from several nodes](contended-writes.md)
- [Bulk writes: COPY and MERGE](bulk-writes.md)
- [The key join and the paged Parquet layout](key-join.md)
- [Distributed writes](distributed-writes.md)
- [Bulk writes with projections and indexes](bulk-commits.md)
- [Upserts with repeated keys](upsert-order.md)
- [Write conflicts without locks](write-conflicts.md)
- [One write plan and one loop for reruns: not built](write-reruns.md)
- [Catching up whole transactions](transaction-catch-up.md)
- [Explicit locks](explicit-locks.md)

## Caches and memory

- [The block cache, and DuckDB's file access](block-cache.md)
- [The column cache](column-cache.md)
- [Range reads and warming](range-reads.md)
- [Cold start](cold-start.md)
- [The stall of a new node](start-stall.md)
- [Warming up before a node joins](warm-start.md)
- [Write-back of cache files](write-back.md)
- [Heap growth](heap-growth.md)
- [One memory pool](memory-pool.md)
- [The heap of a plan](plan-sizes.md)

## Local executor

- [The local executor](local-executor.md)
- [Vectorizing the local executor](vectorization.md)
- [The cost of a dashboard query](dashboard-queries.md)
- [Reading one key from many files](file-groups.md)
- [Driving joins from their selective side](selective-joins.md)
- [Queries that the fast paths had not seen](unseen-queries.md)
- [Windows whose cost does not grow with their rows](window-summaries.md)
- [The cost of keeping summaries current](summary-update-costs.md)
- [Sharing summaries among thousands of statements](rollups.md)
- [Matching queries to projections](projection-matching.md)
- [Advising projections for unseen dashboards](projection-advice.md)
- [Busy dashboards, sliding windows and cold nodes](busy-dashboards.md)
- [One planner and one Parquet writer](physical-planner.md)

## General executor

- [The general executor](executor.md)
- [Moving data between Java and DuckDB](duckdb-bridge.md)
- [What may reach DuckDB](duckdb-allow-lists.md)
- [DuckDB's fixes after version 2.0.0](duckdb-later-fixes.md)
- [Query workers](query-workers.md)
- [Distributed scans](distributed-scans.md)
- [Exchanges](exchanges.md)
- [Ad-hoc queries on one node](ad-hoc-queries.md)
- [Approximate aggregates](approximate-aggregates.md)

## SQL

- [Reads across databases](cross-database-reads.md)
- [The SQL front end](sql-front-end.md)
- [Evaluation order and security barriers](evaluation-order.md)
- [Numerics](numerics.md)
- [Floating-point aggregates and functions](floating-point.md)
- [Time zone rules and formatting patterns](time-zones.md)
- [Captures of regular expressions](regex-captures.md)
- [Catalog types and dependencies](system-catalog.md)
- [Where owners and grants live](access-lists.md)
- [Subscriptions](subscriptions.md)
- [COPY from and to buckets](bucket-copy.md)
- [Iceberg readers](iceberg-readers.md)
- [Foreign keys](foreign-keys.md)
- [Query history](query-history.md)
- [User-defined objects](user-objects.md)
- [Row security](row-security.md)
- [Sequences and dumps](sequences-and-dumps.md)

## Sessions and tools

- [CPU time of statements, and sessions of all nodes](cpu-attribution.md)
- [Connection model](connection-model.md)
- [Admission by queue delay](admission.md)
- [Isolation under floods](isolation.md)
- [The web console](console.md)
- [Loading files exactly](exact-loading.md)

## Tests and benchmarks

- [The baseline](baseline.md)
- [Where the time of the main job goes at full size](where-the-time-goes.md)
- [Checking every answer of the mixed benchmark](benchmark-checker.md)
- [Benchmark answers that the checker could not confirm](unconfirmed-benchmark-answers.md)
- [What the correctness fixes cost](cost-of-correctness-fixes.md)
- [The cost of projections, stored masks and row slots on cached tables](cost-of-format-7.md)
- [The reference load beside ClickHouse](clickhouse.md)
- [Fault testing from the outside](fault-testing.md)
- [Public test suites](public-suites.md)
- [Running the tests in parallel](test-parallelism.md)

## Bugs

Each entry has the trigger, the cause, and the fix or the attempts.

- [Access control](bugs/access-control)
- [Backup and history](bugs/backup-and-history)
- [Memory and overload](bugs/memory-and-overload)
- [Ownership](bugs/ownership)
- [Queries](bugs/queries)
- [Sessions](bugs/sessions)
- [Storage](bugs/storage)
- [Subscriptions](bugs/subscriptions)
- [Tools](bugs/tools)
- [Transactions](bugs/transactions)
- [Upgrades](bugs/upgrades)

## Large tables

- [The main job on a billion rows, before projections](full-size-before-projections.md)
- [The reference load, and checking its answers on billions of rows](reference-load.md)
- [Merges, builds and compactions on all cores and nodes](parallel-maintenance.md)
- [Reading small pages of many objects](page-reads.md)
- [The runs of projections](projection-runs.md)
- [Keeping projections equal to their tables](projection-deltas.md)
- [The main job on a billion rows, with projections and row slots](full-size-with-projections.md)
- [The main job on a whole day: 4.3 billion rows](full-size-day.md)
- [Admitting large queries by deadline and role](fair-admission.md)
- [One cost model for loads and builds](cost-model.md)
