# History: past versions, restore and clone

## Problem

Users need to read a table as it was, undo a bad DELETE or DROP, and copy a large table for a test. The commit path must not pay for it, and
the collector's proof ([garbage-collection.md](garbage-collection.md)) assumed that a file which has left the state never returns.

## Where the past is kept

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Keep old states in each node's heap | Lost at restart, and a day of states holds a day of tails |
| Version ranges on rows and files | Every delete would store a version, and every scan would filter by it |
| **Replay the log from a checkpoint** | Chosen. Both exist already. The cost is storage, and a slow first read |

The floor used to rise to any version. It now rises only to checkpoints that the root has named. The existing deletion rules then keep
exactly what every version from the floor on needs, without a new rule. A commit gains one clock read and 9 bytes for each batch.

The collector timed the retention in its own memory, which is fine for 2 minutes. With a week, a daily restart would have stopped
collection for good. So the root holds about 16 samples of checkpoint and time, and a restarted collector compares its candidates with the
state at the floor, instead of waiting for the floor to reach the version at which it first saw them.

## Sharing files

A clone is a commit of the source's file descriptors and masks, as if they had been uploaded. They get new row ids, so validation, rebase,
checkpoints and compaction are unchanged. The alternative, a commit that names the source table and version, would be smaller, but every
follower would have to rebuild that version while it applies the log.

| Idea for the collector | Why not |
|---|---|
| Check the head again before deleting | A paused writer can commit after the check |
| Use the upload lease of the source version | It is revoked within seconds, long before the retention ends |
| Find revived files by comparing states | A file can be restored and dropped again between two rounds, and the versions in between need it |
| After any sharing commit, forget all marks | An hourly clone would stop collection |
| **Revoke sharing through the log, and link the sharing entries** | Chosen. It costs one commit in each round that deletes data files |

If a linked entry is already trimmed, the collector forgets its earlier marks, which only delays deletion.

A review of the caches found one collision. A key index that a node builds itself was cached by file and column ids, and two clones can add
different columns under one id. The key now includes the types and missing values. The column cache is by table, and a past version is scanned
under an id of its own, so it cannot displace the live table's list of files.

## Checks

On a local cluster with 40 s of retention, one client upserted 200 rows at a time into 1.5 million, and a second recorded a grouped sum
with its version 1,406 times. A third picked recorded versions at random for 100 s: 148 reads, 55 clones and 41 restores all gave the recorded
answer, and the 67 errors were all 72000 for expired versions. `wharf verify` passed afterwards.

With the search for shared files disabled, `GarbageCollectionTest` fails, but 60 seeds of the simulation pass. Its restores apparently commit
before a collector has marked their files, so it says little about that race.

A database that was written before this change opened. One of its old versions was read by number, and a time among them got 72000.

## Times

Milliseconds in psql, the range of three tables of each size, on a local cluster on a shared 32-core machine with a load average of 34. Read
them as orders of magnitude: they were not repeated on an idle machine. A table has three integer columns and a primary key, and 1% of its
rows are deleted.

| Operation | 1,000 rows | 20 million rows |
|---|---|---|
| `sum` over the current version | 4 to 6 | 79 to 477 |
| The same at a past version: first read | 53 to 66 | 149 to 204 |
| Second read | 7 to 15 | 129 to 151 |
| At a time | 40 to 44 | 168 to 355 |
| `CLONE` | 16 to 17 | 39 to 79 |
| `CREATE TABLE AS`, for comparison | 17 to 22 | 2,104 to 2,510 |
| `RESTORE`, in place or after `DROP` | 21 to 31 | 31 to 47 |
| Add, rename or drop a column; swap two tables | 13 to 23 | 9 to 18 |
| Add a primary key | 16 to 17 | 309 to 384 |

The effect on commit latency was not measured.
