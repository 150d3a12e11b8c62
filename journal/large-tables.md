# Tables that exceed the caches

## Problem

[Stored indexes](stored-indexes.md) and the [block cache](block-cache.md) made single lookups cheap, but the main job still failed on a large table.
In `bench mixed --profile large` on 10 million rows at 0.05x, with two caches of 16 MB, five shapes had a p99 of 24 to 28 s, and 11 queries missed.

| Cause | Change |
|---|---|
| A scan went to the general executor if one of its files did not fit, unless an index left under a 128th of the rows | Cached files use their structures, and the others are filtered by page. Pages have bounds |
| Each range of a row was a request to a storage node, after a quorum read: about 17 messages for a row | One request reads all ranges. The record of a blob is kept while its replica answers within 15 ms |
| Dictionary pages had 20,480 rows, and a read decoded a whole page and opened the cache file for it | They have 10,240, decoding ends at the last needed row, and a read opens the file once |
| Each search of an uncached key index read its 64 KB of fences | They are cached in the heap |
| The columns of indexed searches had the priority of scans, although they are optional | In a full cache, they compete by frequency |
| The general executor used no index | The local executor supplies the rows of its indexed scans |
| Queries for busy customers built a range index, found no space for it, and went to the general executor | It is built only into free capacity |

## Measurements

All ran on 4 cores of a machine with a load average of 50 to 150, once each, so bytes are reliable, CPU times are rough, and latencies show only stalls.
The table had 10 million rows: 204 MB, and 207 MB of indexes. Each cache had 16 MB. The changes were measured together. A figure is the mean of the second of two series of random requests. CPU time includes the JIT compiler.

| Request | MB fetched before | After | Node CPU ms before | After | Storage CPU ms before | After |
|---|---|---|---|---|---|---|
| All 15 columns by key | 0.29 | 0.27 | 12 | 11 | 9.5 | 4.7 |
| The same by tracking code | 0.25 | 0.24 | 10 | 9 | 7.9 | 3.8 |
| A customer's last 20 rows | 3.0 | 2.5 | 36 | 29 | 19 | 22 |
| A day of a rare customer | 0.22 | 0.09 | 14 | 9 | 5.2 | 4.4 |
| A day of the busiest customer | 2.1 | 0.30 | 126 | 47 | 33 | 9 |
| An hour of a carrier, without an index | 1.8 | 0.14 | 150 | 29 | 48 | 13 |
| A recursive query with a tracking code | 60 | 0.03 | 1,260 | 74 | 300 | 26 |

Without the last change, and with shorter pages, the job above had no miss, and its dashboard p99 fell from 2,179 to 285 ms; two shapes still had 9 s. Those stalls led to the range index: a run at 0.1x with
88 MB of caches had 159 fallbacks to the general executor without that change, and two runs with uuid keys and 96 MB had one and none with it.
In the last, no request missed, and the p99 was 159 ms for dashboards and 827 ms for ingest, with 8 s in its first 10 s.

**The job at 1x on 200 million rows was not measured.** A smaller table misrepresents it, since the upserts' hot keys always span the newest million rows, whose columns
exceed the smaller caches. Computed from the first line, its 1,000 upserts of old keys a second fetch 240 MB/s on the ingest node.

## Clustering key or covering index

A clustering key was not built. These are the blocks that one request reads from an index on (customer, time), for one random customer each:

| | Plain index | With four included columns |
|---|---|---|
| Last 20 rows, four columns | 1,615 KB | 49 KB |
| A day's 6 rows, two columns | 1,688 KB | 16 KB |
| Bytes of the index for each row | 8.7 | 44 |

A table clustered by customer would read at least one block for each column of each sorted run, so it cannot read less than the covering index. It would save that index's space, but would lose the order by time
that prunes every recent window.

## What failed

- Pages of 1,024 rows made a DuckDB scan of a compressed text column 25 to 55% slower, and pages of 2,048 rows about 13%. They saved no bytes in a lookup, so strings keep 4,096 rows.
  Dictionary pages of 4,096 rows brought the first three requests to 0.24, 0.21 and 2.0 MB, but made a cached aggregate 12 to 25% slower.
- The first guess for the remaining stalls was eviction during a query. The log showed the failed range indexes instead.

## Limits

- The columns of a recent window must fit in the column cache once it has over 100,000 rows. A summary cannot be built from pages.
- Late rows widen the lower bound of every page, so bounds then prune only the pages before a range.
- A row costs at least a block of 16 KiB for each column, so shorter pages alone cannot gain much more.
- A table with random keys still stores both the key indexes of its files and runs.

## The main job on 40 million rows

One run each at c5c407cd, with the cluster on 24 cores and the client on 8, and `--warmup-seconds 25 --before-seconds 5 --after-seconds 10 --other-databases 3`.
Latencies are p99 in ms from the start of the MERGE. All three miss their targets. Every reconciliation was exact.

| Workload | Ingest | Dashboards | Failed requests | Rejected answers |
|---|---|---|---|---|
| `--profile large --rows 40000000`, `cache_mb = 40`, `column_cache_mb = 56` | 5,210 | 22,413 | 18,439 | **73** of 118,173 |
| `--profile wide --rows 2000000 --merge-rows 100000`, on a contended host | 8,258 | 34 | 1,478 | 0 |
| `--rows 5000000 --statements 5000 --query-factor 10` | 31 | 24,117 | 509,772 | 0 |

The three printed rejections say "no snapshot that is recent enough has this answer". The first guess, stale reads under overload, was wrong.
A repetition at 0.7x rejected 14 of 57,068, and the printed ones asked for a customer's rows of the oldest day that the checker indexes. That index dropped all but the newest
20 million rows as ingest advanced, while the queries kept their first range. It now retains what they can reach, and the same run rejected none of 66,559.

## On idle cores

The same three workloads, one run for each commit. The commits differ in [cold reads](cold-reads.md), [partial rows](partial-rows.md), [rollups](rollups.md) and more, so no gain is that of one change.
A cell has the p99 in ms of ingest and of the dashboards. No checked answer was wrong.

| Workload | 2d38bc9f | 0d8a9efc | 2d30b73d |
|---|---|---|---|
| Large | 9,634; 19,137, with 17,492 misses | 2,343; 13,238, with 1,211 misses | 248; 236, without a miss |
| Wide | 3,277; 5.3 | 2,408; 7.1 | 63; 5.6, over 40 s instead of 10 |
| 5,000 statements | 23; 23,724, with 269,534 misses | 71; 23,986, on a contended host | 27; 10,551, with 212 misses |
