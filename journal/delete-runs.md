# Deletion masks and id sets in storage

## Problem

Every node kept two things for each file of a table in its heap and in its checkpoints. An id set with any gap took 20 bytes for 64 ids, and a
mask 512 bytes for each 4,096 rows with any delete. With updates of new and old rows that was 0.44 bytes a row. An owner with a heap of 192 MiB
refused writes after 162 million rows; in proportion, 32 GiB last 6.4 days at 50,000 rows/s. The benchmark of a million files had neither gaps nor deletes.

A bulk write's deletes were one id set that every node decoded. Deleting 5% of 1.28 billion rows ended the owner, a follower and the maintenance
node, and 2^31 rows overflowed an `int`. One changed mask also rewrote a checkpoint chunk of 128 files.

## Options

| Option | Result |
|---|---|
| Compressed bitmaps in the heap | A nightly `MERGE` deletes a tenth of the rows, whose entropy is 59 KB a file. The heap lasts three weeks |
| Table-wide sorted runs of deleted ids ("delete runs") | The first plan, and the name of this file and of the format feature. Not built; see below |
| One mask object for each file, replaced at every change | 1,000 scattered deletes a second rewrite 1,000 objects of 95 KB |
| **Layers of positions for each file, packed into shared objects, and recent positions in the heap** | Chosen |

Runs have the cheapest writes, about 10 bytes a delete. They lost on paper for these reasons:

| | Runs of ids | Layers of positions |
|---|---|---|
| An uncached liveness test by address | A page of the id set, then a page of each of about 8 runs: two round trips | A page of each layer, one or two: one round trip |
| Live count of a file | Must be kept for each file anyway, so each fold still changes every file that it touches | The sum of the layers' sizes |
| A `Segment` | Needs the table's run list, which every merge changes. Either all segments change, or about 35 classes that pass segments around need the table | Self-contained, and keeps its identity while it is unchanged |
| Clones, parts of distributed queries | An id offset for each run; all runs travel | The handles travel with the descriptor |
| A compaction or a dropped file | Leaves dead ids until a merge finds them | Its layers become garbage |
| Writes for one scattered delete | 10 bytes, times the merges | 20 to 600 bytes; see [folds](#folds) |

## Design

A mask is recent positions plus layers, all pairwise disjoint. Disjointness does most of the work. The count is a sum. A difference of two masks
skips their common layers, so summaries and catch-up read only what a commit has added. The owner can mark a row without reading a layer.

A catch-up restores a few rows after its layer was uploaded, and cannot upload again within a reservation of 50 ms. So a layer has a small
set of excluded positions. A first idea, one restored set for the whole mask, broke disjointness as soon as another writer deleted such a row.

### Validation

The writer compares its deletes with the whole masks at its change count. Each layer records a change count at which all of its positions were deleted.

| A commit is validated again, or conflicts, if | First failing seed without the rule |
|---|---|
| It deletes by id in a file whose ids are stored | 2 |
| It deletes by id in a file with a layer that is newer than its validation | 1 |
| It deletes by position or adds a layer in such a file | 4 |
| Its layer is not known to be disjoint from the recent positions, and the deleted count has changed | 0 |
| One of its positions is a recent one | 2 |
| The file with its positions has other ids | 2 |
| It has delete files, and the table has stored sets | 6 |
| It folds a position or layer that the mask no longer has in that form | 0 |
| It rewrites a file with stored sets, and lacks the copied positions | 2 |
| It rewrites a file with a layer that is newer than its output masks | 0 |
| It is older than the checkpoint from which the owner has the layer, since checkpoints omit that change count | 0 |
| Its writer finds a concurrent delete in its own layer, in a rebase | 0 |

These are the seeds of `ModelTest`, with each rule removed by hand. The test evicts all pages before each check, and a page read inside a check or
an application throws, also in production. Its first version found only some of these mutations: its transactions were so large that another rule
nearly always asked for a rebase too. It now also races single deletes with folds, rewrites and takeovers. The cluster simulation has folds beside its pauses, kills and lost replies.
A partial row's base is an address if its file has stored ids; the rule that this must not have changed has no mutation, since only the simulation has partial rows.

- A fold's layer has the change count of its snapshot, not of its commit. So writers in flight, who are newer than that, are not sent back.
- A file's identity is its first id, last id and row count. Ranges are disjoint and rewrites only remove ids, so these determine the id set, in 15 bytes instead of an object key.
- Rows travel by id wherever the ids are in the heap, so that flushes and compactions of hot files conflict with nothing, as before. An update of an old row never reads the id set.
- A small bulk write stays valid beside deletes of other rows, as before, because the owner loads its layers outside the loop. Above 3% of the owner's heap it needs a reservation.
  With 391 million deletes in 4,300 files, a round takes 13 to 19 ms of CPU to rebase over 200 deletes and 8 to 13 ms to encode 1.2 MB. The owner needs 5 to 14 ms. **That is near the 50 ms, and grows with the files.**

### Folds

Sets stay in the heap up to a budget, so small tables behave as before. Above it, maintenance folds the files with large sets, or else sweeps over consecutive files,
which share checkpoint chunks. A fold of n positions rewrites the file's second layer, of size d. It merges that into the first, of size b, when d² ≥ b n.
For b = 100,000 that writes about 600 bytes a delete if n is 1, and 20 if n is 1,000. These two are computed, not measured.

Recent positions of files with few of them are a separate checkpoint chunk of addresses: 5,000 scattered deletes in 2,200 files write under 25 KB (`StoredMaskTest`).
That chunk is rewritten whole, so a checkpoint of a changing table costs up to about a fifth of the budget, however large the table is.

### Encodings

Bytes for a file of a million rows:

| Deleted, or missing ids | Stored mask | Stored id set | Recent positions in the heap | Former mask; id set |
|---|---|---|---|---|
| 0.1% | 1,929 | 3,006 | 15,600 | 127,000; 313,000 |
| 2% | 21,430 | 40,455 | 131,000 | 130,000; 313,000 |
| 10% | 95,198 | 125,112 | 131,000 | 130,000; 313,000 |

A Rice code would reach about 60,000 at 10%. It was not tried: masks are 0.3% of a file.

The recent positions needed a compact form, or the budget would hold only 20,000 scattered deletes. **The first one was too slow.** It compressed every page and
the page table with bit counts, without branches. Dense pages and tables are now plain arrays again. CPU time for 20 masks, best of 25, on a busy machine:

| | Former | Always compressed | Now | Now, with a layer of 10% |
|---|---|---|---|---|
| Random test, 0.1% deleted | 1.5 to 1.7 ns | 4.6 ns | 2.0 ns | |
| Random test, 10% | 2.0 to 2.7 ns | 20 ns | 4.0 ns | 15 ns; at first 48 |
| A word of a scan, 10% | 1.1 to 1.3 ns | 2.7 ns | 1.4 ns | 9 ns |
| Delete one row, 10% | 210 to 410 ns | 1,225 ns | 211 ns | 310 ns |

Decoding one page of 6 KB takes 50 µs. A commit that deletes 100 scattered rows of 20 files in the heap, in three alternating runs of each release:

| | 0.6 | At first | With plain loops over dense pages |
|---|---|---|---|
| Writer | 51 to 63 µs | 102 to 113 µs | 64 to 93 µs |
| Owner, check and application | 27 to 35 µs | 41 to 52 µs | 43 to 55 µs |

That is about 0.04 cores more at ten times the reference ingest. The cached job itself was only run at a fifth of its load, with every answer right; **its latency at ten times was not measured.**

### Large statements

A writer compresses its edits when they take a 64th of the heap, and uploads them if they still do. A new layer absorbs the writer's earlier ones of up to twice its size,
so deletes in random order leave a logarithmic number of layers.

A `DELETE` whose condition holds for both bounds of a file marks all of its rows without reading it. A form without a page, "all rows", would save
reading and writing 95 KB a file. It was left out because it is not disjoint from the other parts, and needs its own case in every rule.

### Found by crossing features

- The check of a projection delta counted only a clone's inline positions, and refused the clone of a table with layers.
- `DROP` of a partition reads the snapshot from before its schema change, and so deleted the rows of whole files twice.
- The cached translation of a mask to index order keeps an old mask without a pin, whose layers can be collected. It now starts again. Summaries already survived such failures.
- An Iceberg publication hashed every mask, which would now read all of them. It compares the definition version and the count first.

## Measurements

All on 4 shared cores of an overloaded machine, one run each. Bytes are reliable and times are not.

| Case | Before | After |
|---|---|---|
| `DELETE` of 2%, and then 5%, of 1.28 billion rows; owner with 768 MiB, follower with 512 | Three nodes exit. With only the guard for delete files, both statements get 53000 | Both commit, and all nodes stay up |
| `DELETE` of the oldest 3.17 billion of 4.16 billion rows of one column; 1,280 of the files have 7% deleted | XX000 above 2^31 rows | 6.1 s. Maintenance then dropped the 3,260 files within a minute |
| Sustained ingest of 160 million rows, with updates of 2% of the newest rows and 0.2% of all (`measureSustainedIngest`): accounted metadata | 0.44 bytes a row, so 70 MB | 6.4 to 8.0 MB from 32 million rows on. The part that cannot be folded grew by 0.0019 bytes a row |
| The same: a full checkpoint without the tail | It grew from 18 to 78 MB in 20 million rows, with the tail | 2.2 to 3.2 MB, not growing. Recent deletes were up to 0.4 MB of it |
| 200,000 synthetic files with stored ids and two layers (`measureManyFiles`): live heap of the owner, with ZGC | 440,000 bytes a file | 2,739 bytes a file |

A table of 60 million rows with gaps and masks from 0.6 kept its counts and sums through a restart on this release, a bulk delete, `finalize-upgrade` and updates, and passed `verify`.

**The target of 0.002 bytes a row is missed on the real heap: it is 0.0027** for 12 columns and files of a million rows, so 2 million files take 5.5 GB. The accounting is about a quarter too low with
ZGC's uncompressed references. Commits were no slower with those files than on the empty table, but the machine's noise exceeded any difference. The takeover took 0.6 s, by a node that had already loaded the state.
[Packed descriptors](packed-descriptors.md) have since met that target.

## Streams

A delete log was designed for them here, and not built: [streams](streams.md) compare two versions instead.

## What remains

- Decoded id pages take 20 bytes for 64 ids, and could take 10.
- The commit of a bulk write [still grows with the files](bulk-commits.md#the-last-round) that it deletes from.
- A query of the light lane waits for a missing page on its own thread.
- Delete files (`IdDeletes`, `DeleteFile`, `DeleteFileCache`) can go once cluster format version 6 is no longer written.
