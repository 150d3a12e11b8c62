# The reference load beside ClickHouse

The targets are half of ClickHouse's CPU for a query, and half of its time for the first customer query after a restart. **The first holds for the mix, and not for the top 10 of all customers. The second is missed.**

Wharf `7ed9f7d2` and ClickHouse 26.7.2.1 (embedded, npm `chdb` 3.4.0), three alternating runs each. The tables had **25 million rows, which fit all caches**: 100 GB of disk did not allow more.
So `day` spans only 500 s before ingest, and only `quarter` has long windows. Bold figures are losses or missed targets.

| | `day`: Wharf | ClickHouse | `quarter`: Wharf | ClickHouse |
|---|---|---|---|---|
| CPU for a query of the mix, 4 busy connections, ms | 1.4, 1.1, 1.0 | 9.7, 10.2, 8.6 | 1.5, 1.1, 1.0 | 9.1, 10.2, 8.2 |
| The same, less 4 ms for the embedded package | | 5.7, 6.2, 4.6 | | 5.1, 6.2, 4.2 |
| The same, with all of Wharf's processes | 1.8, 1.7, 2.0 | | 1.9, 2.4, 1.5 | |
| The mix at up to 400 queries/s, ms | 1.6, 1.7, 1.7 | 11.4, 8.9, 9.1 | 1.5, 2.0, 2.1 | 10.8, 8.5, 8.2 |
| Top 10 of all customers, CPU ms | **113, 104, 94** | 184, 153, 139 | **88, 125, 130** | 63, 73, 56 |
| First customer query after a restart, ms | **91, 31, 30** | 23, 36, 34 | **79, 36, 30** | 22, 34, 43 |
| Restart until ready, s | **30, 32, 32** | 0.3 | **30, 32, 32** | 0.3 |
| Ingest CPU a row, µs; three replicas against one | **63, 69, 56** | 10, 10, 13 | **62, 56, 54** | 11, 13, 16 |
| Stored bytes a row, one copy with all indexes | 76, 78, 80 | 103, 104, 105 | 86, 86, 87 | 114, 115, 115 |

After each run, 312 queries of all shapes gave equal answers on both systems, and the row counts were equal. No request failed. Answers during ingest were not compared.

CPU ms for a query, as the median of three samples of 0.6 s. In parentheses is the figure less 4 ms, the package's fixed cost in an earlier study. Here `SELECT 1` took only 1.6 ms.

| Shape | `day`: Wharf | ClickHouse | `quarter`: Wharf | ClickHouse |
|---|---|---|---|---|
| `shipment` | 0.16 | 6.1 (2.1) | 0.17 | 8.0 (4.0) |
| `hot_shipment` | 0.11 | 9.9 (5.9) | 0.11 | 8.3 (4.3) |
| `shipment_route` | 0.17 | 6.6 (2.6) | 0.16 | 5.5 (1.5) |
| `watch_list` | 0.23 | 10.9 (6.9) | 0.27 | 11.4 (7.4) |
| `tracking_search` | 0.60 | 9.3 (5.3) | 0.41 | 9.9 (5.9) |
| `customer_latest` | 0.87 | 8.9 (4.9) | 1.16 | 7.7 (3.7) |
| `customer_totals` | 0.71 | 6.9 (2.9) | 0.69 | 7.2 (3.2) |
| `customer_statuses` | 0.90 | 7.7 (3.7) | 0.64 | 7.5 (3.5) |
| `customer_conditional` | 0.59 | 7.1 (3.1) | 0.69 | 6.2 (2.2) |
| `customer_calendar` | 0.76 | 6.4 (2.4) | 0.85 | 6.4 (2.4) |
| `carrier_totals` | 1.45 | 20.0 (16.0) | 0.92 | 15.0 (11.0) |
| `carrier_statuses` | 2.36 | 15.1 (11.1) | 1.96 | 13.5 (9.5) |
| `carrier_conditional` | 1.70 | 15.7 (11.7) | 1.90 | 15.0 (11.0) |
| `carrier_calendar` | 2.11 | 14.4 (10.4) | 1.58 | 12.9 (8.9) |
| `company_totals` | 0.66 | 11.3 (7.3) | 0.51 | 13.3 (9.3) |
| `company_statuses` | 0.60 | 13.5 (9.5) | 0.62 | 14.9 (10.9) |
| `company_conditional` | 0.55 | 16.2 (12.2) | 0.47 | 15.2 (11.2) |
| `company_calendar` | 0.47 | 12.3 (8.3) | 0.56 | 12.0 (8.0) |
| `customer_carriers` | 0.37 | 8.7 (4.7) | 0.39 | 9.4 (5.4) |
| `company_modes` | 0.49 | 16.5 (12.5) | 0.47 | 15.0 (11.0) |
| `company_regions` | 1.43 | 17.9 (13.9) | 1.41 | 13.6 (9.6) |
| `top_destinations` | 1.54 | 21.0 (17.0) | 1.40 | 17.2 (13.2) |
| `top_customers` | 104.23 | 152.6 (148.6) | 125.35 | 63.1 (59.1) |
| `customer_median` | 1.54 | 8.3 (4.3) | 1.06 | 9.4 (5.4) |
| `customer_distinct` | 0.67 | 8.1 (4.1) | 0.58 | 7.7 (3.7) |
| `SELECT 1` | 0.08 | 1.6 | 0.08 | 1.6 |

## Where Wharf loses

- Ingest takes 3.5 to 7 times the CPU. Wharf keeps three replicas, commits 100 times a second and reads the old rows of upserts; ClickHouse does none of these. The figure includes idle and background CPU.
- So at a low query rate the whole system costs more: 3.8 to 5.0 cores at 380 queries/s, against 3.1 to 3.6 at 280.
- The top 10 of all customers takes 0.7 times ClickHouse's CPU on `day`, and twice on `quarter`. Each sample has only tens of queries. It was not profiled.
- The first query takes about as long as ClickHouse's, and four times as long after the first restart, although Wharf first warms up for most of 30 s and keeps its disk cache.
- Wharf's directory, with three replicas, caches and replaced files, had 24 to 31 GB, against 2.9 to 3.7 GB.

## Method

An idle 32-core AMD EPYC virtual machine with one disk ran both data sets at once, each with 13 cores for the server and 3 for the client. Wharf was a default local cluster with `pin_cores = false`, heaps of 12 GB for `dashboards` and
6 GB for `ingest`, `etl` and `maintenance`, loaded by the steps `create`, `index` and `load` of `bench mixed --seed 1 --rows 25000000 --merge-rows 1000`.

One client, built on `History`, `UpdateGenerator` and `QueryMix`, sent the same seeded commits to both: 100 a second of 500 rows, a fifth of them upserts, of whose rows 45% are old. There was no MERGE and no delete.
A run evicts the directory from the page cache (`posix_fadvise`), starts the server, and times one customer's statuses over 23/24 of the history on an open connection. Beside 54 s of ingest, 4 connections then run
13 s of warm-up, 6 s of the mix, 5 s of it at up to 400 queries/s, 9 s without queries, and each shape for 0.6 s. Each run continues on the data of the previous one.
A query's CPU is that of the serving process (`dashboards` with its workers, or all of ClickHouse) from `/proc`, less its rate without queries.
Wharf's ingest ended before its last shape did, so its last rows in the table of shapes may be somewhat low. The mix is not affected.

| | Wharf | ClickHouse |
|---|---|---|
| Durability | Three synced replicas on one disk | One copy, with `fsync_after_insert` and `fsync_part_directory` |
| Writes | Atomic commits of 500 rows, by COPY or an upsert from arrays; an enforced key | One insert a second. The client supplies the old version of each updated row at no cost; no key check |
| Reads | A snapshot | No atomicity across the nine tables, so an answer can have part of an insert |

### ClickHouse's schema

Rows go to a `Null` table `changes` with the 12 columns and `sign Int8`. An update is the old row with -1 and the new one with 1, and `scan_count` is the version. `status` and `service_level` are `Enum8`, and `created_at` is `DateTime64(6)`.
A materialized view feeds each table below. All have `index_granularity = 1024`, `min_compress_block_size = 8192` and no partitions, with `Delta, LZ4` on ascending times and keys, and `OPTIMIZE FINAL` after the load.

| Table | Engine | `ORDER BY` |
|---|---|---|
| `by_key`, all columns of positive rows | `ReplacingMergeTree(scan_count)` | `shipment_id` |
| `by_tracking`, code and key | `MergeTree` | `tracking_code` |
| `by_customer`, `by_time`, the columns of the projections | `VersionedCollapsingMergeTree(sign, scan_count)` | `customer_id, created_at, shipment_id`; `created_at, shipment_id` |
| Five tables of totals | `AggregatingMergeTree` | `level, bucket,` and one of `status`, `carrier_id`, `destination_id`, `customer_id`; and `carrier_id, level, bucket, status` |

Totals are `SimpleAggregateFunction` columns: signed sums of the count, cents and weight, and the maximum weight, which is right only because no write changes a weight or deletes a row.
Levels are 1 and 60 s, and for `quarter` also an hour and a day. Its loaded history starts at 60 s for `status`, a day for `customer_id`, and an hour otherwise. `customer_id` has no level of 1 s.

The client divides a window into the longest whole buckets, and reads them `UNION ALL` the rows of `by_time` at its ends. A customer's aggregates are signed sums of `by_customer`. Lookups take the highest `scan_count`,
only the median uses `FINAL`, and joins are flat dictionaries. Queries have literals, and run with `max_threads = 1`, `use_uncompressed_cache = 1` and `local_filesystem_read_method = 'pread'`, and with these at 0: `enable_analyzer`, `use_query_condition_cache`,
the three `compile_*` settings, `optimize_move_to_prewhere`, `query_plan_optimize_lazy_materialization`, `use_statistics`, `async_insert` and `log_queries`. Three variants of the settings were tried on a busy machine, and did not differ beyond its noise.
A ClickHouse server or further tuning may need less CPU.

## A failed attempt

A first set of runs, with 90 s of ingest, missed Wharf's CPU time because of a path in the client. Its answers were equal too, and ClickHouse took 7.9 to 11.9 ms for the mix.
The first queries took 54, 33, 21 ms (`day`) and 77, 28, 34 ms (`quarter`) on Wharf, and 19, 34, 50 and 20, 39, 41 ms on ClickHouse.
