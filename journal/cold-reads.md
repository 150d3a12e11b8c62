# The cost of a cold row

## Problem

[Single lookups](large-tables.md) fetched few bytes, but the main job collapsed on a table of 20 times the caches. On 40 million rows and 14 cores, the dashboards
node answered 100 to 230 of 2,000 queries a second. Its profile had no peak: thread switches, copies, garbage collection and repeated requests each took a part.

## The limit

Computed for `--profile large` at 1x on 200 million rows, with a block of 16 KiB for each stored column of a row.

| Load | Cold rows a second | Blocks each | MB/s |
|---|---|---|---|
| Upserts of old keys | 1,000 | 14 | 230 |
| Lookups by key and tracking code | 650 | 5 to 12 | 80 |
| A customer's day, unless its columns are cached | 290 queries | About 60 | 280 |

That is about 5,000 requests a second. At 100 us for a request and 1 ns for a byte on each side, it takes about a core of compute and one of storage. A row cost 10 ms and 4 ms.

## Changes

| Cause | Change |
|---|---|
| A read passed through a pool, a thread for cancellation and one for hedging, with a timer | The session starts the fetches of all files or runs, and then decodes. A network thread completes each fetch, and one timer hedges all |
| A hit opened, read and verified a file. A second miss wrote a block and later punched a hole | Frequent blocks are in the heap. A background thread writes to the disk, at a limited rate |
| Each read allocated about 200 KB of buffers, parsed headers with Thrift and stored every value of a delta page | Pooled buffers, a parser of four fields, and sums of differences |
| A read of over 15 ms, or a concurrent one, made the next one ask a quorum, so load multiplied the requests | The record is kept until a read fails |
| Storage served lookups on its low-priority bulk threads, and opened the blob for each range | Short reads have their own threads, and one open |
| A search by tracking code visited the structures of every file, which also made all files look equally busy | It goes straight to the stored index if no cache could hold them |
| Optional columns, and those warmed at a start, had the priority of scans. Recent files then found no space, and their queries went to the general executor | They have the priority of lookups unless the whole table fits |
| The key indexes of old files filled the mapped half of the cache, so joins read the key index of `customers` by range: about 18% of the node's CPU time | Indexes of dense keys get an eighth, and a small index is mapped when that is cheaper than the read |
| A top-N query read all columns of all matches | It reads the sort key, and then the other columns of the first rows |

## Measurements

One run each, on 200 million rows with caches of 200 and 280 MB. The cluster and its client shared 14 cores of a machine with a load average of 50 to 170. The changes were
measured only in these groups. Every reconciliation was exact.

| Build | Scans | Dashboard answers a second | p99 ms: ingest, dashboards | Cores: ingest, dashboards, storage |
|---|---|---|---|---|
| Heap blocks and decoding; a thread for each fetch; heaps of 3 GB | 2 | 640 to 1,050 | 26,345, 50,856 | 2.5, 3.3, 2.2 |
| Also no thread for a fetch, records kept, and heaps of 4.5 and 7 GB | 2 | 760 to 1,850 | Over 6,000, over 20,000 | 2.3, 3.8, 2.2 |
| Also the rules for key indexes and warming | 0 | 2,000 | 152, 47 | 1.9, 2.8, 2.1 |
| All changes, at a load average of 170 | 2, on a core each | 2,000 | 565, 135 | 1.8, 2.8, 2.0 |

The last two runs had no failed request. **The target of 50 ms is missed**, and these cases still overload:

| Case | Result |
|---|---|
| 40 million rows, caches of 40 and 56 MB, on an idle machine, without the last changes | p99 of 2,343 and 13,238 ms with 1,211 misses, against 9,634 and 19,137 ms with 17,492 before. Dashboards degrade after 20 s, probably once the recent rows' columns exceed the cache |
| 40 million rows with uuid keys, caches of 100 and 130 MB, without the last change | p99 of 15,794 and 10,682 ms, with no failed request. The 14 cores were saturated |
| A new node with 1,000 queries a second, beside a full scan and at a load average of 150 | The median was over 10 s from the start. The cluster was stopped during this test |

## What failed

- Limiting the mapped indexes of all dense keys also excluded that of a dimension table, whose joins then read it by range.
- With a heap of 3 GB and 2,000 connections, the dashboards node had 526 allocation stalls in a run.
- In overloaded runs the dashboards node lost its lease, because its store requests took over 5 s. The suspected cause was that fetch threads inherited a slow session's
  priority while they queued for the client's locks. They no longer do; the cause was not confirmed. A later reading of the store's client found no other: log entries, and catalog objects of up to 64 KiB,
  take none of the permits of blob reads, and use another connection. They did [share two locks](bugs/memory-and-overload/lease-renewal-waits-for-sessions.md) with sessions.
- The wait of congested lookups for whole columns was removed: it made a table that cannot be cached wait for loads.

## Limits

- A whole row fetches about 19 blocks, so the upserts receive about 350 MB/s. Storage nodes that return only a page would cut that to an estimated 140 MB/s, but the
  trailer's checksums could not verify it. Not reading the unchanged columns would remove most of it.
- The code of cold reads is not warmed before a node starts, and upserts queued for the first 20 s of a run.
- A run lasts about a minute. After five, the columns of the customers' windows are an estimated 400 MB, more than this column cache.
- A summary still cannot be built from pages, and admission counts reads, not bytes.
- After a restart while the second index still had many unmerged runs, a customer's last 20 rows went to the general executor for about a minute. The cause was not found.
