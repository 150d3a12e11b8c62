# The column cache

## Problem

The local executor kept its columns and indexes in at most 40% of the heap, at about 50 bytes a row. The reference load adds 180
million rows an hour, so any node fell off the fast path within the hour, and a small machine never reached it. A query that
missed the cache also decoded the column on its carrier thread, which stopped the sessions behind it.

A 40-minute run at the reference load, with a 12.8 GB heap, confirmed it: near the end the dashboards node went from 13% to 87% of
its CPU, the backlog reached 260 s, and 477,000 queries failed. No answer was wrong.

## Options

| Option | Verdict |
|---|---|
| A larger heap, or memory outside the heap | Moves the limit without removing it. Not built |
| Read Parquet pages for every query | A lookup of 5 columns by uuid took 5 to 11 ms, against 0.2 ms from the cache. Kept for cold files only |
| Mapped files with a disk budget | Chosen. The kernel keeps the pages in use, at a finer grain than a file |

## Design

Loading and eviction were later redesigned: see [cold start](cold-start.md). Structures now [share files](packed-descriptors.md#the-column-caches-mappings).

- **Small files stay in the heap.** Compaction replaces a flushed file within seconds, so writing its structures is wasted.
- **Files are written through a channel and then mapped**, because a full disk is a fatal signal in a write through a mapping.
  They are written back in small steps (see [write-back](write-back.md)), and the loader touches their pages.
- **Unmapping is explicit.** Leaving it to the collector would leave the disk budget to chance. Each data file has a shared
  arena, so a query that still reads an evicted file gets an exception instead of a crash, and runs again on the general
  executor. That is rare, since a file is spared for 10 s after its last use. Reference counts would cost every query two atomic
  operations for each file.
- **A virtual thread never builds a file's structure.** It parks until a loader has.
- **Index positions are bit-packed**, and a dictionary column has buckets in proportion to its entries.
- **One record, `TableUsage`, decides what is warmed**, by column and kind of index, with an expiry. Before, three clocks
  overlapped, and one ad-hoc query made a column warm for ever.

## Measurements

`bench reads --rows 50000000 --connections 32 --scans 0`, with a dashboards heap of 2 GB, and the whole cluster and the client
on one 8-core virtual machine. One run each, on two machines at the same time, after 45 s of warm-up. No answer was wrong.

| | Queries/s | p99 | Misses | Cache |
|---|---|---|---|---|
| Heap cache (72a5b8e) | 790 | 606 ms | 183 | 0.8 GB of heap allowed |
| Mapped files | 21,688 | 6.4 ms | 0 | 1.6 GB on disk |

The second build also has the other changes of the same day, such as the Java Parquet reader. A cache larger than memory, where
a query waits for page faults on its carrier, was not measured.

## What failed or remains

- **Wrong guess: after eight loads, load the whole table.** On a billion rows, upserts of hot keys made the owner download 4 GB
  that it never read. Loading ahead is now limited to four files for each load that a query needed.
- **A bug: cached structures held the first `DataFile` that they saw.** An announced file has provisional row ids, so rows read
  from Parquet got wrong addresses. `ColumnCacheTest` now covers it.
- **A restarted node is still slow for about 10 s** at this size. Successive runs of 5 s gave 34, 559, 2,753 and 5,110 queries/s,
  with p99s of 4.4 s, 1.4 s, 59 ms and 23 ms; the heap cache gave 34 to 413 queries/s. A profile of the start has 36% in building
  structures and 13% in the JIT compiler. Keeping the cache across restarts, with checksums, would remove most of that, and
  was not built.
- **Beyond the disk budget there is still a step.** Lookups and recent windows stay local, but a query over all history goes to the
  general executor. Reading only its cold files from Parquet would cost tens of milliseconds for each, so it was not built.
