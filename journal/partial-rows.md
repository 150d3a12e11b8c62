# Updates of wide rows

## Problem

An update deleted one row version and wrote a complete new one. With 200 columns, a cold row cost 200 pages, 2 to 4 MB, to change 16 bytes.
One connection updated 180 rows/s cold and 3,500 warm, and the mixed load saturated at 10,000 rows/s. The target is 50,000, of which 80% are updates.

The roofline of such an update is a key search, the pages of the columns that it reads, and about 50 bytes of log: a few microseconds if those are cached.
The 10,000 inserts a second carry 650 bytes each, and so should dominate.

## Options

Only the chosen design was built. The others were compared by arithmetic, for 40,000 updates/s of which a tenth hit cold rows, and by the code that they touch.

| Design | Cost of the cold updates | Reads | What changes |
|---|---|---|---|
| Complete versions | 8 GB/s, in the statement | Unchanged | |
| A row format for recent rows, completed by the flush | The same bytes, in the flush, up to the whole table every 5 s | Unchanged | The tail |
| Column deltas beside each file, as in Kudu and StarRocks | None | The best: a merge in position order | A row changes without a new id. Conflict checks, catch-up, differences, summaries, index runs and each cached structure assume otherwise |
| **New versions that store some columns and name a base row** | The indexed columns | A gather from the bases | Two read interfaces: the file cache and the tail chunk |

## Decisions

- **A base is a file and a position, not a row id.** An id would need a snapshot at each read, and compaction would have to keep deleted rows. A segment that
  carries the descriptors of its bases works unchanged in clones, past versions, distributed scans and announcements. The price is that a replaced file stays in storage.
- **A commit names the replaced row by its id**, so it does not conflict with a flush.
- **A base in the tail is copied when the commit is applied.** A reference would keep each flushed chunk in the heap for as long as one of its rows stays hot.
- **Each row has its own set of columns.** One set for the table grows to all columns that any statement assigns. This also makes `coalesce(new, old)` free.
- **The tail holds boxed rows.** A chain of columnar batches would retain a whole batch for one hot value.
- **A flush merges chains**, so a file's bases are complete, and the writer reads no earlier partial version.
- **Indexed columns are always stored.** Otherwise the flush and each reading node would fetch them, instead of the writer alone.
- **Materialization waits for 500,000 rows**, since it reads every page that has a base row, however few it has.
- **A purge counts base rows as live.** Otherwise each purge at 30% adds a copy that releases nothing, up to 3.3 times the table.
- **`VACUUM FULL` finalizes partial rows.** A hot row is replaced before any rewrite reaches it, and would pass its base on forever.

## Measurements

600,000 rows of 200 columns, two caches of 16 MB, all nodes on 4 cores of an overloaded machine. Three alternating runs against e493ee98; CPU is without the JIT compiler.

| | Before | After |
|---|---|---|
| One connection upserts 2 columns of 100 random keys: rows/s in the first 10 s | 40; 36; 38 | 4,379; 4,699; 5,306 |
| The same in the third 10 s | 238; 241; 247 | 6,282; 7,039; 6,647 |
| CPU of the ingest node then, µs a row | 5,000; 5,112; 5,128 | 97; 93; 101 |
| The third MERGE of 2 columns in 5% of the rows, s | 2.45; 2.97; 1.96 | 0.34; 0.30; 0.19 |
| A repeated scan of 3 columns on the general executor afterwards, ms | 120; 123; 100 | 170; 190; 133 |

The threshold is 32 inherited columns. At 36 columns, with 500,000 cached rows and one run each, warm upserts cost the same (83 µs a row before, 79 after), cold ones a third
(472 and 153), and the MERGE half (13.2 and 6.4). The scan took 93 ms instead of 57.

The profile of the upserts is flat, and most of it is the fixed cost of a commit. `bench mixed --profile wide` ran only at 0.15x and 0.2x on those cores, with no wrong answer.
**The target of 50,000 rows/s under 100 ms has not been measured.**

## Wrong guesses

- The local executor first loaded every inherited column of each new partial file, from Parquet. Reads of bases took a quarter of the dashboards node's samples. They now go through the column
  cache, and a column that no filter needs is gathered for the selected rows.
- The general executor first resolved each partial file separately, for each query. On 1 million rows, a repeated scan took 840 to 930 ms instead of 110. One pass now serves
  all partial files, and the worker keeps the result. The two changes were not measured apart.
- Key searches skipped the new id space while its counter was 0, but a past version has no counters. The model test found the missing rows.
- Merged versions kept the values of dropped columns, which a checkpoint lacks. Nodes would have sealed one chunk at different commits.
- A backlog of hot upserts did not drain. Writes left the combiner's queue after a second without a commit, and then conflicted with each other. They now stay while the leader makes progress.

## The sparse MERGE of a narrow table

A MERGE of 1% of 10 million cached rows took a median of 0.68 s of CPU at 9d61dbd5, 0.92 at e493ee98, and 1.19 with smaller pages (16 statements, one run each).
The block cache read and verified a block again for each page in it. Reading adjacent pages together gave 0.73, on a less loaded machine; those reads fell from 15% of the samples to 3%.
Before that, the key search stopped using the primary key's runs while the key indexes fit the cache, which had been 14% of the samples, on one thread.

## Bulk updates that span VACUUM FULL

A partial file names its bases by object key, so its commit restored files that the vacuum had replaced.

| Option | Verdict |
|---|---|
| Reject each base that the table no longer references | Every compaction would then conflict with bulk updates |
| Materialize the files at the commit | It reads all columns, and the statement read a few |
| The vacuum ends with a fence, and a write with partial files from an older version runs again | Chosen. A transaction that cannot catch up gets 40001 |

The vacuum repeats its check if a bulk write committed between that check and the fence. The fence needs cluster format 4.

## The collapse at 50,000 rows/s

`bench mixed --profile wide --rows 2000000` ran on 14 cores of a machine with a load average of 90 to 140, once for each build. The ingest node's threads waited for a core
two to seven times as long as they ran, and its JIT compiler took about 40% of its CPU. So these runs show mechanisms, and **not the latency of a quiet machine**.

| Build, each with the earlier changes | Ingest requests/s in 10 s windows, of 100 offered | Failed requests |
|---|---|---|
| 2d38bc9f | 31, 65, 68, 57 | 2,027 |
| The leader reuses prefetched values, and a commit holds 6 MiB of boxed rows instead of 2 | 8, 48, 34, 51, on the most loaded machine | 3,236 |
| The warm-up writes partial rows; cold lookups are cheaper | 39, 68, 65, 55; with a higher priority 45, 77, 67, 70 | 1,158; 671 |
| Replacing a staged chunk no longer merges its rows with their bases | 55, 101, 93, 79 | 0 |
| An upsert inherits the NOT NULL columns that it proposes but does not assign | 54, 98, 111, 80 | 0 |

- The change of the staged chunk removed a cycle. A backlog gave a full batch, whose chunk was replaced to drop its deleted rows. That copied up to 30 values from each hot base into rows of 9, so the batch
  exceeded the inline limit. The leader then uploaded and announced a file while all writers waited. Before, loads of whole columns took a quarter of the node's Java samples; afterwards, the node uploaded no file.
- The first guess, cold base reads in the leader, was real but not the limit: no gain was measurable. Thread dumps showed the leader waiting for its commit. The callers of `RowResolver` in the profile showed the files.
- With that change, caches of 16 and 20 MB, 20 queries/s and no scans, ingest held its rate. Its p99 in those windows was 2,621, 123, 268 and 606 ms; the MERGE starts the last.
- On a quiet machine, the third build had a p99 of 2,408 ms from the start of the MERGE, and 2d38bc9f had 3,277. The later builds were not timed there.
- Materializing 545,000 rows of 2 million took 8.5 s and about 17 s of CPU without the compiler. The load creates under 4,000 distinct partial rows a second. The shared pass was not timed.

## Limits

- A filter on an inherited column resolves it for all partial rows, and their files have no bounds for it. An index on the column avoids both.
- With uniform keys, one materialization reads the whole table. If updates outrun it, partial files accumulate. Up to six then share a pass.
- A partial chunk is never spilled to disk.
