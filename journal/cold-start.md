# Cold start

## Problem

On a table of 100 million rows that had just been loaded, `bench mixed` had p99s of 5 to 26 s after its 20 s of warm-up. Profiles and
thread dumps showed what requests waited for:

- Ingest and dashboards each read about 1,000 cold rows a second. A row needs a range for each of 16 leaf columns, and those reads
  competed with the loads that would end them.
- A load downloaded its whole file, even for one column, and allocated 1 GB for each million rows.
- Loads ran in order of arrival, so a small table waited behind a large one.
- Hundreds of window queries that had waited for one load then each scanned the window, before any had earned a summary. That
  was fixed in the [summaries](window-summaries.md).
- Their garbage grew the heap from 4 to 14 GB. These virtual machines back new memory at about 250 MB/s for each thread, and ZGC
  commits on one thread at a time, so the node used 2.5 of 8 cores for 40 s.

The cache also decided by fixed counts and sizes, such as the third query or the 16th lookup.

## Roofline

The table has 2.3 GB of Parquet, and 3.3 GB of structures. The tunnels between the machines gave a node about 100 MB/s, so a node without
a local replica needs over 20 s for the transfer alone. With a local replica, the first touch of 5.6 GB of page cache takes 22
core-seconds, decoding 27, and the JIT compiler 40: 11 s of 8 cores before any query. Decoding at 3 ns a value would take 5 core-seconds.

## Design

| Question | Chosen | Rejected, and not built unless stated |
|---|---|---|
| Input of a load | The column's own pages, streamed into a packer with their dictionary codes | A vector of the column, as before. Scratch buffers for each thread: an estimated 600 MB on 8 cores |
| A scan of cold files | One inequality: wait if the load costs less than the general executor with its queue and downloads. Otherwise load in the background once fallbacks have cost as much | Loading only the filter's columns and reading the matches from Parquet: good for one user, but 900 queries/s would each read 100 files |
| A lookup in a cold file | Credit in measured time, pooled over the table while there is room. Download first, and decode on a quarter of the cores | Credit for each file only: uniform lookups pay for every file before the first one loads |
| Reads that cannot keep up | They wait for their file's download, or for its load once that is repaid | Always reading by range: built, see below |
| Eviction | By column, with priorities: idle, then lookups by frequency, then scans | By file, as before: a query over all history protects every file, so a full cache sent all such queries to DuckDB |
| A shared disk | Each cache shrinks to leave a reserve, the file cache first | Fixed shares: six nodes each took 46% of the same free space |

## Measurements

**Load of one file** of 990,000 rows like those of `mixed`, from the local disk. Best of 12, on a busy 32-core machine.

| | Before: ms, MB allocated | After |
|---|---|---|
| An integer column | 15 to 22, 28 to 37 | 11 to 15, 5 to 14 |
| Text or jsonb with a dictionary | 41 to 92, 64 to 176 | 9 to 13, 5 to 8 |
| Distinct text | 63, 124 | 39, 47 |
| Plain `numeric` | 47, 162 | 30, 58 |
| 14 columns and 3 indexes | 531, 999 | 270, 293 |

The structures take 46 bytes a row in both. A node that only scans no longer writes the file's 22.

**One user** on 10 million rows with uuid keys, on a new local cluster on that machine. Times in ms, one run each.

| | Before | After |
|---|---|---|
| Lookup by key, mean of each 30 | 64, 41, 34, and under 10 after 540 | 76, 13, 9, and about 2 after 180 |
| `SELECT * WHERE u = $1 ORDER BY ts DESC LIMIT 50` | 422, ten of 84 to 232, then 3 to 6 | 328, then 2 to 6 |
| `LIKE 'prefix%'` | 109, 34, **967**, then 3 | 342, about 40 until the 18th with one of **863** as the load began, then 3 |

**`mixed` on 100 million rows**, on three or four 8-core virtual machines, with a profiler attached and without scans. One run each. The new builds also have the
other changes of the same hour. A cell is the worst p99 of a measured second, and the time from the start of the load until p99s were under 200 ms. No answer was wrong.

| Node | Warm-up | Before | After |
|---|---|---|---|
| Dashboards beside two storage nodes, heap of 4.6 GB | Default | 26 s, after 59 s | 98 and 30 ms, within the warm-up |
| Ingest beside the client and one storage node | Default | 64 s, never | 11 s, after 39 s; 3.5 s, after 29 s |
| Ingest beside storage (one node before, two after) | None | 18 s, after 34 s | 10 s, after 17 s |
| Dashboards beside two storage nodes | None | Not run | 23 s, after 28 s |
| Dashboards behind a tunnel, heap of 14 GB | None | Never in 75 s | **Never in 75 s** |

Between the two default runs, the limit on short reads from the store changed from 16 requests to 16 MB: one cold row had taken all 16.

**Small caches and restarts.** One such machine ran all nodes and the client, on 40 million rows with uuid keys (2 GB). The p99 of each 2 s, in ms.

| Load | p99 |
|---|---|
| Caches of 200 MB, a new node: 500 uniform lookups/s | 2,057, 1,636, 414, 17, then 7 to 14 |
| The same caches: 200 lookups/s of compressible 10 KB values; 500 lookups/s of another table | 114, then 3; 81, then under 1 |
| After `kill -9` of all nodes, large caches: 300 aggregates/s by index | 855, 83, then under 30 |
| With 500 lookups/s | 935, 355, 33, 15, 217, then under 20 |
| With 20 upserts/s of 500 keys, of which 50 exist | 3,066, 2,584, 1,814, 850, 109, then under 80 |

**`mixed` on 100 million rows, on separate machines.** Each storage node had 2 cores and its own disk. Ingest, dashboards, the other groups and the client
had an 8-core virtual machine each. One run each, with the default warm-up; [benchmarks](../docs/benchmarks.md#mixed-figures) has the phases.

| Keys, file cache | Load, s | Ingest p99 of each 10 s, in s | Dashboard p99 of each 10 s, in s | The ingest node received |
|---|---|---|---|---|
| Increasing, 3 GB | 107 | 21, 17, 8, then 0.03 | 0.04, then 0.01 | 3.4 GB, at up to 145 MB/s |
| uuid, 3 GB | 300 | 51 to 102 | 11, 10, 8, 3, then 0.08 to 0.19 | 15 GB, at 115 MB/s to the end |
| uuid, 10 GB | 145 | 56, 53, 44, 36, 27, 19; 0.03 after 72 s | 26, 25, 17, 6, then 0.01 | 10 GB in 70 s |

The key indexes of the uuid table take 3.5 GB, and may fill half of the file cache. With 3 GB, ingest held 126 of about 270 and read the others by
range. It completed at most 52 of 106 requests a second in the open loop, with 17 GB of its disk free. With 10 GB it held all, and the transfer set the recovery time.

## What failed

- **Faster decoding alone.** With an ingest node behind a tunnel, the backlog reached 41 s while the node used 2 cores. Range reads,
  column loads and downloads fetched the same bytes, and range reads took most of the link.
- **Wrong guess: slow lookups of one user waited for columns.** With the columns loaded they still took 11 ms after 600 lookups. Each
  key index was read by range until it had earned its own download. Pooling that credit gave the figures above.
- **One cost for all structures.** The first `LIKE` query then waited 1.6 s for an ordered index, which takes about 16 times as long.
- **Downloading a key index at once when reads outpace the downloads** (commit `a95d6aa1`). The worst p99 of uuid upserts on a new node was 6.0 and
  4.5 s with it, and 5.2 and 5.8 s without. It was removed.
- **Evicting any object to free the disk.** With 100 million uuid keys and a nearly full disk, the MERGE had not committed after 4 minutes, and free
  space fell while the caches shrank. Evicted key indexes kept 2.2 GB through their mappings, which displaced the column cache. Indexes in use now stay, and lookups
  download no data file into the reserve. No later run had a nearly full disk.
- **Unpacking a page in one loop** changed nothing once compiled: 265 and 304 ms against 270. It stays because both decoders share it.

## Limits

- A new node under the full load misses the goal of 200 ms within 10 s.
- With 100 million uuid keys, ingest does not sustain the reference load unless half of the file cache holds the key indexes. The default of 1/8 of the free
  disk space therefore needs about 56 GB. The two caches do not lend each other unused capacity.
- Awaited loads and key index reads share a connection with background downloads, without priority.
- A load still takes 11 ns a value. A third of it packs values twice, since their bounds are not known in advance.
- Decoded columns do not survive a restart.
- **A full column cache is still a cliff for scans.** In `mixed` from 10 million rows, with caches of 300 MB for files and 560 MB for columns, the full file
  cache did no harm: the dashboard p99 was 4.4 ms. At 17 million rows the columns of scans alone filled theirs, and the p99 became 26 s. A top-N
  query holds its output columns in every file of its window, although it reads few of them. The workload needs about 33 bytes a row.
