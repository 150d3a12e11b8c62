# Range reads and warming

## Problem

A lookup in an uncached file downloaded the file and its key index, 21 to 62 MB. With a working set above the cache, 23% of
dashboard queries completed. Cold lookups of 10 KB values ran a node out of memory. A restarted node reported `up` and then
queued queries for 11 s, and upserts of uuid keys took 30 to 75 s to recover. These figures come from an earlier study, and were
not measured again beside those below.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Verification of a range | Block checksums in the object, before the Parquet footer, so one request gets both | In the descriptor: 12 KB of heap for each file on every node. In a second object: another put, and more to collect |
| Cache of ranges | Exact pages and runs in the heap, by frequency. Busy objects are downloaded whole | Blocks on disk: uniform lookups would write all that they read, for a tenth of hits, beside the syncs of storage |
| Key search | Fetch the matching entries into a small index, and run the existing searches on it | An index over a remote buffer: a round trip for each probe |
| Large values | Pages limited in bytes, the mean size in the descriptor, and memory budgets | Reading inside a page, which compression prevents |
| Restart | Keep objects, verify each at its first use, and rebuild columns before serving | Keeping column files: each structure would need a stored format |

Object keys contain a UUID, and each copy is checked against its reference, so the files of another cluster are never used.

## Measurements

One 8-core virtual machine ran storage, all compute nodes and a pgjdbc client, open loop. Both caches had 150 MB. The tables have
12 columns: 60 million rows with serial keys (790 MB), 20 million with random uuid keys, and 200,000 with a 10 KB value. Keys were
uniform, which is the worst case for the cache. No checked answer was wrong. A cell is the last 5 s of a run.

| Load | p50 / p99, ms |
|---|---|
| 1,000 lookups/s, three runs; 113 to 129 KB on the network for each | 3.3 / 11, 3.9 / 12, 3.3 / 11 |
| 2,000 lookups/s | 33 / 185, and 265 / 365 in the first 5 s |
| 500 lookups/s of uuid keys | 6.4 / 12 |
| 100 lookups/s of 10 KB values; 500 warm lookups/s beside them | 2.1 / 3; 0.5 / 2 |
| 10 upserts/s of 1,000 uuid keys, of which 20 exist | 52 / 77 |
| 500 lookups/s just after a start of all processes, for each 5 s | 971 / 1,283, 13 / 442, 8 / 24 |
| `MERGE` of 500,000 evenly spread rows, two builds | 2.2 s, 4.4 s |

Just after a start, 29% of the node's CPU time and 37% of a storage node's was the JIT compiler.

| Change | Gain by itself |
|---|---|
| Pages of 4,096 instead of 20,480 rows without a dictionary | Alternating: 2.3 instead of 3.0 ms of the node's CPU for a lookup, logins included, and about 120 instead of 195 KB. A DuckDB scan took 1.0 instead of 1.2 s. A cached `MERGE` of 3 million rows was inconclusive: 3.8, 1.6, 1.6 s against 7.9, 2.5, 1.2 s |
| One quorum read for all ranges of an object | None measurable on the compute node: 2.9, 2.8, 4.1 against 3.0, 2.9, 4.1 ms. Storage gets fewer requests |
| No loads that cannot fit (below) | 2.7, 2.3, 2.4 instead of 2.9, 2.8, 4.1 ms. At 2,000 lookups/s the p99 had been 3.9 s |

After `kill -9` of `dashboards` and `ingest`, with caches of 2,000 MB, in two runs:

| Node and load | Warming, s | p99 in ms for each 5 s after `up` |
|---|---|---|
| 500 aggregates/s by customer on 60 million rows | 4.4, 6.3 | 609, 6, 5 and 687, 8, 6 |
| The uuid upserts | 1.3, 2.3 | 1,842, 108, 35 and 2,151, 164, 40 |

## What failed

- The free heap counted as room for the columns of a large file, which go to disk. Loads failed and were repeated forever.
- A starting node also loaded the 12 columns of lookups in the background. In one run, queries by customer then went to DuckDB
  and took 14 s, probably because those columns had filled the cache. Now only scans' structures load at a start, and lookups
  leave a third of the cache free unless a file is busy.
- Compaction of the 10 KB values ran a 1 GiB heap out of memory hundreds of times, since it read 20,480 rows at a time. That
  ended when batches were limited to 8 MiB.

## Warming of new files

A profile showed the ingest node decoding all 12 columns of every new file, at 1.0 us a row, because upserts read them; a
prototype that warmed only files of updated rows took 0.1 us. The node now remembers the highest row id that lookups have read in
each row id space, and warms for lookups only files that start at most 2 million ids after it. It downloads other files only if
DuckDB reads the table. Warming left idle priority, at which it was suspected of holding flushes until their 3 s timeout. Neither
change was measured by itself.

## Limits

- 500,000 evenly spread keys in 1.5 billion rows are 333 for each file. They touch three quarters of the short pages, so the
  `MERGE` still transfers most of the table, though no longer through the local disk. At [that size](distributed-writes.md#200-gb), its node received 33 GB.
- A new random key passes about one Bloom filter in 500 (an estimate), and each such pass is a request. The cost of an insert
  therefore grows with the number of uncached key indexes.
- An update of a cold row fetches a page of each column that it keeps, so thousands of them a second need several cores.
- Nothing was measured on S3.
