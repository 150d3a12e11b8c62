# Row identity, deletes and commit validation

## Problem

Ingest upserts hot keys 100 times a second while a MERGE deletes millions of rows of the same table and compaction moves
rows between files. All three must commit, through one owner whose loop ingest waits for. So a delete has to name its row
in a way that survives compaction, and validating a commit has to cost the owner little however large the commit is.

An early experiment merged into 50 million rows in 25 Parquet files by writing new files and a bitmap of deleted rows:
0.82 s for 500,000 source rows and 3.0 s for 5 million, against 3.8 s and 10.6 s for DuckDB's native MERGE with a primary
key, and 65 s for an old delta-rs that rewrites files. That settled merge-on-read. It also showed the price of naming rows
by a stored id column: an aggregate took 0.30 s on clean files and 1.14 s with an anti join against 4 million ids.

## Options for naming a row

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| File and position | A compaction conflicts with every concurrent delete, so under constant upserts one of them starves |
| Primary key | Tables without a key have none, and every reader pays a join |
| An id column in each file | Readers pay the anti join, or a scan to map ids to positions. Writers need id ranges before they commit |
| **Ids assigned on apply; position = rank of the id** | Chosen. Its cost: a rewrite must keep row order, so it cannot cluster by a column |

A segment's ids are a range, or after a rewrite a bitmap in its descriptor. Inline rows and bulk files take ids from
separate counters, so a bulk commit does not split the tail's id range.

We planned RoaringBitmap and did not use it. One old row that stays live while hot keys churn stretches a compacted file's
ids beyond 2^32 in a day at 50,000 rows/s, and the operation that we need most is translating a whole set of ids to
positions. With sorted 64-bit words and their ranks, that is one `Long.compress` for each word.

## Validation by state

The owner keeps no history. A commit is valid if its deleted ids are live, and no live row at or above the id counters that
the writer last saw has one of its keys. Both are questions about the newest state, so they survive checkpoints, failover
and rewrites unchanged. When the second needs a file's key index, the writer answers it by rebasing.

A table's segments are a persistent treap whose priorities are hashes of row ids, and masks are copy-on-write pages of 4,096
rows. Two versions therefore share whatever did not change, and a rebase visits only the rest.

## Measurements

`TableBenchmark` (see [key-index.md](key-index.md) for the command), 50 million rows of 12 columns, increasing keys, medians
of one run on a shared and often overloaded 32-core machine. Read them as orders of magnitude.

| Operation | Check | Apply |
|---|---|---|
| One inserted row | 0.4 µs | 1.9 µs |
| The same, with 1 million file descriptors in the table | 0.4 µs | 1.7 µs |
| 500 rows, 100 of them upserts | 29 µs | 59 µs (p99 0.5 ms) |
| Flush of 150,000 rows | | 0.4 ms |
| MERGE of 500,000 rows, first version | 37 ms | 24 ms |
| MERGE of 5 million rows, first version | 29 ms | 52 ms |
| Either MERGE, masks merged in advance | 1.8 ms | 0.7 ms |

A MERGE catches up with one 500-row ingest commit in 0.6 to 0.9 ms, whether it has 500,000 or 5 million rows.

### Wrong guess: word-level deletes are fast enough for the commit loop

We estimated 5 ms for the 780,000 words of a 50-million-row table, and measured 60 to 80 ms of stalled ingest. The loop
copied the id set to take out the recomputed keys, translated it twice and allocated every mask page. Now a node merges the
delete file into its masks when the files are announced (21 to 44 ms, off the loop) and remembers both input and result.
The commit recomputes only the pages that changed since. What remains is comparing 12,000 page pointers, and those pages.

That change made it matter that no id is in two delete files of one commit, because validity became a count of newly
deleted rows. An id that is discarded and then deleted again now stays inline.

### The bulk path was limited by the query, not by the files

`TableWriter` alone writes 50 million rows, with key index and key check, in 5.0 to 7.5 s on 8 workers. Yet a MERGE on a
cluster only matched DuckDB's native one. A profile showed idle workers: DuckDB streams the result of an outer join from one
thread while `preserve_insertion_order` is on. In isolation, streaming a 5-million-row join took 2.0 to 3.0 s with it and
0.42 to 0.68 s without (three alternating runs). The executor now turns it off for large joins in which no node orders rows.

The whole statement on a local cluster, commit included, into 10 million rows with 80% updates. The peer is the DuckDB 1.5.1
shell with a primary key, run right after on the same overloaded machine. Each figure is one statement, in seconds, starting
from a cold JVM. Both ended with the same row count and sums.

| | Ordered stream | Parallel stream | DuckDB, in the same two runs |
|---|---|---|---|
| MERGE of 500,000 rows | 1.73, 1.13, 0.93 | 1.34, 0.92, 0.51 | 1.99, 2.45, 0.49; 1.94, 2.13, 0.55 |
| MERGE of 5 million rows | 3.62, 3.04 | 1.62, 1.72 | 3.80, 2.82; 3.73, 3.30 |

So the larger MERGE is about twice as fast as the peer, and the smaller one misses that goal when both are warm.

A statement's last rows are split over up to 8 files so that it does not wait for one worker. For 500,000 rows we measured
296 ms before and 265 ms after, the latter under much heavier machine load, so the gain is not established.

## Tests

`ModelTest` runs random interleaved transactions, savepoint rollbacks, rebases, discarded owner states, rewrites and
checkpoints against a map, with six kinds of key. It requires a conflict exactly when the model has one. The build runs 6
seeds, and `-Dwharf.model.seeds=N` runs more; 150 further seeds have passed.

## Limits

- Id bitmaps and masks are in every following node's heap: 2.5 bits for each id of a rewritten file with gaps, and up to 1
  bit for each row. That suits billions of rows, but not a million files that all have gaps.
- TRUNCATE and DROP do not conflict with a write that committed before them, as in PostgreSQL, unless they are SERIALIZABLE
  and read the table.
