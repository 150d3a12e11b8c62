# Finding a key without metadata

## The problem

A [key index](key-index.md) was a second object for each file. Its first search read the trailer and the fences, and then up to four blocks of 16 KiB in sequence: codes, positions, string offsets and strings. It took
6 bytes a row for ascending integers, and 34 for uuids.

Files of updated rows, and of a sparse `MERGE`, each span all keys. Once enough of them overlapped, the primary key got runs of **all** rows: after 12 merges into 20 million rows, 20.6 million entries and 133 MB. A search read
a directory and a leaf of 16 KiB in each run, or waited for the run's whole Bloom filter.

## Within a file

| Option | Reads | Why not |
|---|---|---|
| A tree of pages | 2, of which the root is seldom cached among millions of files | One more round trip |
| Sorted pages, found by interpolation | 1 if the guess is right | With a fifth of the keys missing at random, the guess is off by about 400 entries, and by far more if the gaps vary. Each miss is a round trip |
| Buckets by hash | Always 1 | Neighboring keys need different pages, and each position takes 20 bits |
| **Buckets by range of codes, and by hash outside it** | Always 1 | Chosen |

These are estimates; only the last was built. The writer takes the range from the middle seven eighths of the keys, so that a few late keys do not stretch it. If one bucket would still get three times the mean, the range is
empty and all keys are hashed. Buckets are [slots](row-slots.md) of packed integers, so ascending keys with gaps take under a byte a row. Consecutive keys need none.

A key of text, a uuid or several columns is stored as 24 bits of its hash. The search compares the key in the row's slot, which the statement is about to read anyway.

The separate object is gone. A bulk check or a small table still uses the whole index, which each node now computes from the key column. That was 4% of a load's CPU samples.

## Across files

Runs now cover only files that overlap. Maintenance samples the middle keys of 36 segments. If more than three uncovered files span one, it covers all but the densest, and from then on all files of updated rows. So it visits no
list of all files, and finds an overlap about as often as lookups meet it. A rule for each file, such as "three denser files overlap it", needs a pass over all files after each change, since a new file changes the answer for old ones.

A lookup searches the uncovered files first. A key whose row was never updated ends there, and reads nothing of the runs.

Parts of runs consist of pages. The descriptor has a root of at most 512 bytes, so a search reads one directory page and one leaf of 2 KiB, for all runs in two round trips. The Bloom filter is in pages of 260 bytes. A search without the cached
filter reads one such page of each run first, and the whole filter loads in the background once those reads have cost half as much. No statement waits for a filter unless it has enough keys to need most of it.

Candidates are collected before their liveness is tested, so that stored masks and id sets take one round trip each.

A key join with fewer keys than a hundredth of the table uses this search, on 8,192 sorted keys for each task. Files with few rows share a slice of up to 1,024 rows, and no step lists all files.

## Results

The cluster and the method are those of [row slots](row-slots.md), and the figures include their gain. The uuid table has 10 million rows.

| Request | 0.6: fetched, ranges, CPU | Now |
|---|---|---|
| Row that a `MERGE` has updated, after 15 of them | 138 to 197 KB, 6, 1.0 to 1.5 ms | 5.7 KB, 2.5, 1.0 to 1.4 ms; 10.5 KB while filters load |
| Upsert of 500 old keys of that table | 139 MB, 3,900, 310 to 340 ms | 1.9 MB, 770, 21 to 24 ms |
| Runs of that table | 20.6 million entries, 133 MB | 5.8 million, 47 MB |
| Row by uuid | 335 to 368 KB, 12, 1.5 ms | 8.8 KB, 2.6, 2.6 ms; 14.4 KB while filters load |
| Upsert of 500 old uuids | 113 MB, 2,800, 325 to 384 ms | 2.8 MB, 1,150, 21 to 53 ms |
| Upsert of 500 new uuids, filters cached | 30 to 49 KB, 10 to 14 ms | 4 to 16 KB, 5 to 8 ms |
| `MERGE` of 5,000 uuids | 260 to 297 MB, 0.9 to 1.7 s | 28 to 51 MB, 0.2 to 0.6 s |
| Files and runs of the uuid table, bytes a row | 36.5 + 34 (computed) + 21.2 | 76.6 + 19.9 |

The CPU of a single lookup is mostly that of the statement and of idle nodes, and the run of 2.6 ms shared its cores with a build.

## What remains

- A new random key costs a filter page of each run once the filters exceed a quarter of the heap. That is about 20 us for each run, and was not measured at such a size.
- Outside searches of 16 to 4,096 keys with mostly cached filters, the runs are searched after the files, which adds up to three round trips for an updated row whose pages are not cached.
- Each delete file that is not yet folded adds a page to the test of a mask.
- A distributed `MERGE` on random keys sorts its inputs or reads the target in each part, and its parts have no runs. Its scaling with nodes was not measured.
- `RemoteKeyIndex`, `KeyIndexReader` and `AbsentCodes` serve only the files of earlier formats, and can go once those need not be fast.
