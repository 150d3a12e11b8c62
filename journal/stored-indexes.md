# Stored indexes

## Problem

`CREATE INDEX` stored nothing. With caches of a tenth of a table of 20 million rows, a search by tracking code downloaded the whole
table, 454 MB, and so did a customer's last 20 rows.

## Options

The figures in this table are computed from the block size of 16 KiB and from filters of 16 bits a key, for one random key.

| | Per-file index | The same with cached filters | Table-wide sorted runs |
|---|---|---|---|
| Blocks read with 32 files | 32 | 1.1 | 1 to 4 |
| With a million files | 1,000,000 | 2,500 false positives | About 14, in one round trip |
| Memory for a million files | None | 2 TB | None. Cached directories, 0.1% of the index, save a round trip |
| A customer's last 20 rows | A block of each file | The same, since most files have the customer | A block of each run |
| An entry is written | With each compaction of its file | The same | Once for each tripling of its run: 7 times at 200 million rows |

Per-file indexes are simpler, but no variant of them has a cost that is independent of the number of files. Runs were chosen.

## Decisions

- **Entries hold row ids.** An entry is then true forever, and masks decide whether it counts. There are no tombstones, repeated
  entries are harmless, and compaction does not touch an index.
- **An index records which ids it covers**, and queries scan the rest. One mechanism thus serves the tail, a build beside ingest, indexes of
  earlier releases, uncommitted rows and a flush whose expression timed out. There is no state "invalid".
- **The identity is a hash of the layout**, not an assigned id. Declared indexes of earlier releases have no id, and the hash decides
  by itself which DDL keeps the runs. Its price is a rebuild when a column in an expression is renamed.
- **A merge commits in steps.** One commit for a run of 15 TB would be 140 MB, need as much storage again, and be lost at a restart.
- **Merges are by tier, with a factor of 3.** That is on average one run for each tripling. A factor of 2 has a fifth fewer runs
  and rewrites an entry 1.6 times as often; a factor of 4 has a fifth more runs and rewrites 0.8 times as often.
- **Keys are always ascending.** A cursor runs in both directions and returns whole groups of ties, so only an order of mixed
  directions reads more entries than it needs.
- **Cached structures come first.** A stored index is searched only if a file of the scan is cold, so a cached table takes the path that it took before.

## Measurements

20 million rows of 11 columns in 32 files, 425 MB. Each of the two caches had 45 MB. Bytes are those that `EXPLAIN ANALYZE` reports
as fetched, as the mean of the second half of 100 requests with random parameters.

| Index | Bytes a row | CPU seconds of the session's node |
|---|---|---|
| A tracking code of 14 characters | 13.0 | 25, and as many on the maintenance node, which built beside it |
| (customer, time) | 10.1 | Not measured |

| Request | MB |
|---|---|
| By tracking code: `count(*)`, 3 columns, all columns | 0.016, 0.10, 0.27 |
| A customer's last 20 rows, all columns | 2.5 |

The first request with all columns fetched 0.37 and 4.8 MB. The index is a twentieth of a lookup's bytes, and the rest are the row's pages. Since this
measurement, a query takes the indexed columns from their entries. During the first lookup the node also received 13 MB, the size of one
file, probably for a background load.

## Random primary keys

12 million rows with uuid keys in 40 files, with 420 MB of key indexes. Each cache had 16 MB. One connection committed 500 rows at a time
with `ON CONFLICT DO NOTHING`, for 15 s in each case after 15 s of the same. The machine was busy, and each figure is one run.

| For one commit on the ingest node | Per-file key indexes, at `9d61dbd5` | The same with the block cache | Runs |
|---|---|---|---|
| New keys: MB received | 49 | 137 | 0.04 |
| New keys: CPU ms | 173 | 533 | 14 |
| A fifth of the keys old: MB | 49 | 195 | 1.6 |
| A fifth of the keys old: CPU ms | 261 | 869 | 44 |

The runs took 21 bytes a row. Their filters took 28 MB of heap beside the caches, so a part of the gain is more memory: the files' filters have
24 MB, and did not fit. The other part is that a key probes a few filters instead of 40.

Runs for every primary key were rejected: ascending keys and cached tables gain nothing from them, and would pay for the merges. Files keep
their key indexes, because key joins merge with those on all cores.

## Unique indexes

The owner must decide whether two concurrent commits insert one key.

| Option | Verdict |
|---|---|
| The owner computes the keys of both, as for the primary key | It would evaluate users' expressions in its commit loop |
| The writer validates again whenever rows were added | Concurrent small commits would take turns through reservations, which last at most a fifth of the time |
| A commit carries a 4-byte hash of each key | Chosen. A false match only costs a validation: one in 4,000 for 500 keys against 2,000 |

On 3 million rows, four connections wrote 25,000 rows/s: three inserted random values, and one upserted hot keys. The machine was busy, and each figure is one run.

| | Without an index | With a unique text of 32 characters |
|---|---|---|
| CPU ms of the ingest node for a commit of 500 rows | 9 | 17 |
| The same on the maintenance node | 4 | 12 |
| Seconds of a `MERGE` of 1.2 million rows beside it | 4.0 | 10.5 |

No request failed. A second unique index was created beside the same load in 22 s.

## Wrong guesses

- The first version wrote runs for every new file, including those of compactions, whose rows already have their entries.
- A build of one file ran on the session's thread, where a stalled upload could not be cancelled.
- Every search counted the same toward loading the columns, so a cached table would have warmed slowly under searches of many rows.

## Builds that span a VACUUM FULL

`REINDEX` and `CREATE UNIQUE INDEX` committed runs of files that had been rewritten meanwhile, and so restored erased keys. Rejecting the whole
commit would starve a long build beside compaction. The commit instead omits the runs of rewritten files, and names the other files as its sources.
The statement then builds what is uncovered. A conflict costs a round trip and no upload; a file that is compacted during the build is indexed twice.
