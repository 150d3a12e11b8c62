# The descriptors of two million files

## Problem

200 TB are 2 million files of a million rows. With [stored masks and id sets](delete-runs.md), a file of 12 columns took 2,739 bytes of every node's heap, or 5.5 GB, against a target of 4 GB.
That benchmark had no indexes. The reference table adds about one B-tree part for each file, at about 1 KB, and a projection part for every four. The accounting assumed compressed references, which ZGC lacks.

## Options

Only the chosen design was built. The other figures are computed from object layouts, for the reference table.

| Option | Bytes a file | Why not |
|---|---|---|
| Each descriptor as its serialized message | About 3,000 | Statistics repeat each column's id and type, and a key repeats 80 characters. Misses the target |
| Compressed blocks of 128 files as tree leaves | 1,200 | A commit with 200 scattered deletes would decompress 200 blocks, about 10 ms on every node. Segments would lose the identity by which differences and caches find them |
| Descriptors in storage, read on demand | Under 100 | Applying a partial row needs its base's descriptor, and the owner reads no storage in its loop. An uncached lookup gets a third round trip. Chunks become data objects with pins |
| **A few small objects and one packed array for each file; compressed blocks for index parts** | 1,740 measured | Chosen. No commit rule changes, and nothing is decompressed |

Index parts have no identity and never change, so blocks suit them. A block keeps its last part decoded, and a search decompresses one block of a run.

The margin is small. Storage is the next step if tables have more files, more B-trees, or hundreds of columns.

## What each change gained

`MetadataBenchmark#measureManyFiles` with 400,000 files, by class histogram with ZGC. The last two rows are computed from the layouts; with them, a follower measured 1,737 bytes.

| Change | Bytes a file |
|---|---|
| A shared shape and a packed array, page directories as differences, and blocks of index parts | From about 4,000 (computed) to 1,907 on a follower, with the indexes |
| Set handles share their object, seed and cache; a `Segment` is created on demand | 88 less |
| The collector counts fingerprints of keys | About 130 less than packed keys. Strings, which the descriptors no longer share, would have taken about 500 |

A collector that loses its last state, a soft reference, no longer knows which keys were released. It then lists all objects in its next round.

**Soft references were the wrong cache for decoded descriptors.** Uniform updates and the sweeps of folds touch every file, which would have kept up to 1.8 GB. A queue of at most 96 MB replaced them.

| 4 cores of an overloaded machine, one run | Small table | 400,000 files |
|---|---|---|
| Live heap of the owner, a follower and the maintenance node, with full caches of descriptors | About 35 MB | 797, 799 and 802 MB |
| The same without queries | | 760, 684 and 765 MB |
| Accounted | | 1,887 bytes a file |
| CPU of the owner for 1,000 upserts of 50 rows | 7.6 s | 5.4 s |
| p50 of a lookup; a range; a B-tree search; a projection query; the general executor, ms | 2.1; 3.2; 3.3; 5.4; 11.8 | 1.5; 2.0; 3.2; 3.7; 11.3 |
| CPU of an idle node | 5 to 6% | 5 to 7% |
| Bytes of a checkpoint under that load | 260 KB | 430 KB |
| Load of the state | | 2.7, 3.7 and 5.1 s in three runs |

The large table was measured later, on warmer code, so the table shows only that no cost follows the files.
With 200 columns, 40,000 files took 4,500 bytes each, fixed costs included; 3,920 were accounted. Such a file has about 120,000 rows.

One run with 2 million files, on 16 cores, is in [scaling](../docs/operations/scaling.md#many-databases-and-many-files): 1,864 to 1,909 bytes a file, and 1,893 accounted. The load took 9.6 s.
**With the start of a process, the first write took 16.9 s and the first lookup 15.1 s, which miss the target of 15 s.** The CPU time of a sparse `MERGE` rose from 0.4 to 0.8 s, and that of an idle node stayed at 0.05 cores.
Right after the files were committed, the dashboards node used 101 s of CPU in 26 s. It was probably replaying their commits, which packs each descriptor; that was not profiled.

**Scattered deletes do cost more.** Applying 200 of them took 0.6 ms of CPU with 4,000 files, and 1.5 ms with 2 million: the paths are longer, and miss the processor's caches. The benchmark's upserts update only real rows, and so lack this.

## Checkpoints

| Followed the table | Now |
|---|---|
| The root lists 24,000 chunks, about 5 MB, up to once a second | Pieces with content-defined boundaries. That needs no knowledge of the root's fields, and serves large catalogs too |
| The recent deletes were encoded whole, and cut by count | Ranges of row ids, of which only the changed are encoded |
| Projection parts were hashed whole, and cut by position, so each merge step moved every boundary | Boundaries and hashes come from the parts' random seeds |
| Index parts were parsed at each load | The blocks are the chunks |

The chunks have the heap's form, so a load parses no statistics. A quarter of its CPU was then serial: building the tree, and applying the recent deletes. Both are now parallel, and 32 threads read.

## Loops over all files

| Where | Now |
|---|---|
| Compaction examined all files ten times a second while any compaction ran, and always on a table with partial rows | It keeps its candidates, and examines those and the changes |
| Retired bases of partial rows, as often | Only if the bases could exceed the limit |
| Each `MERGE` in a group of several nodes listed its target to count the rows | A sum in the tree |
| `pg_table_size`, `wharf_table_storage`, `wharf_index_storage` | Sums in the tree and in the blocks |
| The clustering test of a join | A sample of 512 files |
| A scan that cannot fit the column cache opened every file before it was refused | It stops at 10,000 |
| The column cache listed the table to find replaced files | It looks up its own files |
| The prefetch of a bulk write with random keys | At most 1,024 segments for each new file |
| A merge step of a B-tree copied and summed all parts, and the collector listed them | Blocks |
| The merge policy of projections summed all parts | A cached sum |
| The difference of two trees searched the other tree from its root for each node | It descends both together. This was 9% of an ingest node at full size |

## The column cache's mappings

Each structure was a mapped file, and so was charged a 30,000th of the budget: the cache ended at about 1,400 data files. One mapping for each column or data file would only have moved the limit.
Structures now share sparse **slabs** of a 4,096th of the budget, and an eviction punches a hole. Each column reads its slices through an arena of its own, so a reader of an evicted column still gets an exception.
Damage to a slab evicts all of its columns. A cache of that size was not filled.

## Package cycles

`PackageCycleTest` lists the cycles of all modules, and fails if one grows. Checkpoints and the key indexes of a file left `table.state`. Ten packages of `table` still form a cycle, which no move breaks:
segments, index runs and partial rows hold the `TableStorage` through which they are read, and that holds the caches of those classes. Readers would have to take the storage as an argument instead.

## What remains

- A large distributed `MERGE` still lists the target's files several times to test its clustering, and its parts carry all descriptors in their key ranges.
- A merge step of a projection copies the part lists of its runs, in the owner's loop. The parts are plain messages of about 500 bytes.
- A new owner encodes all chunks once, to find their hashes.
- `verify`, backups, clones, `VACUUM FULL` and a change of the primary key list all files at once. A clone is one commit, which holds about 100,000 files.
- While an index is being built, each search lists the files that it does not cover yet.
