# The block cache, and DuckDB's file access

## Problem

DuckDB got paths of whole files. An aggregate of two columns therefore downloaded the table, and a table larger than the cache needed pins,
a download window and a second DuckDB instance. Lookups had another cache in the heap. DuckDB's reads were verified only afterwards, and its spill
files [not at all](bugs/memory-and-overload/silent-cache-damage.md).

## How DuckDB reads

| Option | Result |
|---|---|
| Register a file system | 2.0.1.0, the newest release, exports only functions that use its file system, and no C++ symbol |
| Encrypted spill files, in a worker for each query | Not built. Encryption had cost 3.5 times the CPU, a worker takes 1.5 s to start, and scans would gain nothing |
| Fetch the needed ranges into a sparse file first | Not built. Java would have to predict DuckDB's reads, and a wrong prediction reads zeros |
| **Redirect the library's imports** | Chosen. `FileCalls` writes Java upcalls into seven slots of the library's global offset table |

Java now sees the bytes of each `pread` and `pwrite`. A data file is a virtual path with an `O_PATH` descriptor, so a read through any other function
fails. The price is a dependence on DuckDB's build: it must import those functions with lazy binding, name its spill files `duckdb_temp_*`, and read
the ranges that it wrote. `VirtualFileTest` and `SpillDamageTest` cover that. Only x86-64 was run; the AArch64 library has the same imports.
Once a release can register a file system, that should replace `FileCalls` and `ImportTable`.

## The cache

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Layout | A sparse file for each object. A worker reads it without a lock or a pin, and a restart finds the blocks with `SEEK_DATA` | Slots in one file: a worker would ask the node for each read, the map would need a format, and key indexes could not be mapped |
| Holes | A checksum failure is a miss. A worker asks the node for each block whose checksum is that of zeros | The checksum alone: 200 TB have about three blocks that collide with zeros |
| A worker's miss | The node sends the bytes | Reading the file again, which needs a pin and free disk space |
| Scan resistance | The reader says whether it is a lookup or a scan | Promotion after two hits: concurrent scans of one table would promote all of it |

## Measurements

A table of 10 million rows and 11 columns had 250 MB with its key indexes. A local cluster ran on 4 cores of a machine with a load average of 30 to 60,
so bytes are more reliable than times. CPU is that of the node and its workers. Both versions gave the same answers.

| Cache of 25 MB, one run | MB before | After | CPU ms before | After |
|---|---|---|---|---|
| Cold aggregate of two columns, which reads 43 MB of blocks | 177 | 42 | 5,420 | 3,860 |
| The same, repeated | 166 | 24 | 1,337 | 843 |
| Cold aggregate of one day | 12.1 | 1.4 | 1,200 | 1,200 |
| Repeated search of a text column | 173 | 90 | 2,887 | 1,563 |
| Uniform lookup by key, before the admission rule below | 0.218 | 0.235 | 3.4 | 4.3 |

The first lookup of an empty node fetches 4.4 MB in both versions, since it starts loads into the free capacity.

| Cache of 1,000 MB, CPU ms in three alternating runs | Before | After |
|---|---|---|
| Two columns | 214, 220, 191 | 211, 214, 173 |
| Text search | 366, 354, 317 | 336, 339, 255 |
| One day | 20.3, 19.6, 17.5 | 21.3, 20.3, 19.7 |
| Lookup | 1.43, 1.39, 1.36 | 1.68, 1.32, 1.22 |

| Change | Gain by itself |
|---|---|
| Read-ahead for each column whose consecutive row groups miss, and for footers | A cold scan of 58 MB, with 30 ms added to each fetch: 0.7 to 1.2 s instead of 4.0 to 5.7 s, and the same bytes |
| A full cache admits a lookup's block at its second miss | Meant to save the writes that made lookups dearer above. Not measured by itself |
| Home nodes | Uniform lookups in 2.5 times one cache: 59%, 23% and 2% reached the store with 1, 2 and 4 nodes. The limits are 60%, 20% and 0 |
| A separate queue for light queries that miss | With a stalled store, a cached query returned instead of waiting for the test's 120 s |

Three nodes served lookups and scans while cached files were damaged or deleted 50 times a second, and while storage nodes were paused. No answer was wrong.
Three lookups got XX001, probably from a key index that was damaged between its download and its mapping; that download is now repeated once.
With a home node paused, the slowest lookup took 107 ms. On a full disk, cold scans and lookups succeeded, and a spill got 53100.

## What failed

- Evicting after the write let parallel read-ahead fill a cache of 1 MiB to 1.7 MiB. Eviction now makes room first.
- Choosing the lane by estimated missing bytes counted the row groups that DuckDB skips and never fetches, so a selective query could stay heavy forever.
- The first version made a cold `MERGE` of 250,000 rows take 3.5 to 4.1 s instead of 2.8 to 3.0 s. Its tasks fetched 8 MiB at a time, and held the memory for
  decoding meanwhile. A bulk read now fetches all of its pages to the disk first. In four runs each, it then took 3.3 to 4.2 s against 3.3 to 3.9 s.
  The new builds also had unrelated changes.

## Key indexes that exceed the cache

Commits of 500 random uuids into 12 million rows without runs, with a cache of 16 MB. Each figure is the bytes that the node received for a commit, in one run.

| | New keys | 20% existing keys |
|---|---|---|
| The earlier caches | 62 MB | 70 MB |
| The block cache, which admitted filters up to 90% but protected them up to 50% | 99 MB | 143 MB |
| Filters protected up to 90% | 87 MB | 128 MB |
| Also a negative cache for each index without a filter | 53 MB | 60 MB |

Evicted filters were the first guess, and the smaller cause. The larger was repeated lookups of a commit's keys, which the earlier range cache served from the heap.
