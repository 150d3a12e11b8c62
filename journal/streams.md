# Changes and streams

[The manual](../docs/guides/streams.md) has the behavior, and [the formats](../docs/internals/formats.md) have the stored form.

## Problem

A pipeline in the warehouse had to find new rows by a timestamp column, which misses deletes and late commits. It needs the rows that changed since its
last run, exactly once. The cost must follow the changes, a bulk write must not need memory for its rows, and ingest must not pay for it.

## Options

Only the first was built. The others were rejected on paper.

| Option | Cost |
|---|---|
| **The difference of two committed versions** | The earlier version must be at hand. Nothing is added to a write, a flush, a fold or a compaction |
| A delete log: each commit's deleted positions, with the files that compaction has retired | Work in each commit, a fold of the log, side files for rows that a flush drops, and new rules in every rewrite |
| The position's segment tree in the database's state | The owner has no history from which to advance it to a past snapshot. Old tails stay in the heap |
| A position that holds back the log's floor | One slow stream keeps the history of the whole database |
| A shadow table that writers fill | Every update must read the old values |
| A hidden clone for each position | A second copy of the descriptors in the heap of every node |

Row ids survive flushes and compactions, and an update gives a row a new id. So the ids that only one of two versions has are exactly the net changes, and
`RowDifference` already computes them for projections. Trees share their unchanged nodes, so `subtractTree` visits only the segments that differ.

## Reading

`ChangedRowSelector` builds two derived tables, the removed and the added rows. They are scanned like any table, so both executors, key joins, row security
and distributed plans needed no change, and there is no new plan node. `metadata$isupdate` is an `EXISTS` on the primary key, which is not evaluated if it is unused.

| A segment has | It becomes |
|---|---|
| No counterpart in the other version | The same segment |
| Few changed rows | Copies of those rows, read from their slots |
| Many changed rows, or the heap budget is spent | The same file with the complement as its mask. Beyond the budget, masks are uploaded as layers |

## Positions

A position is a version and the table's change count, in the database's state. A commit moves it by compare-and-swap. Any relation can hold one.

The position's table state comes from the node's cache (`PositionStates`), from the log, or from an **image**: a checkpoint of that one table, stored as data
objects. The collector (`PositionRetention`) writes the image before the floor passes a position whose table has changed. A position with the table's current
change count needs nothing, because the head has the same rows.

`CommitSimulationTest.processesEachChangeOfAStreamOnce` runs consumers with the other actors and faults. It passed 40 seeds. Each rule was then removed in turn:

| Rule removed | Detected by |
|---|---|
| A move compares the old position | The first seed |
| A move to a changed version below the floor needs an image | The first seed |
| The same for a new position | The first seed |
| The collector visits positions before it raises the floor | The first seed |
| It fences moves to earlier change counts (`min_change_count`) | The first seed |
| The objects that an image lists are referenced | The first seed |
| So are those of images in a database that shares objects | The 19th seed |
| An image records its source version | The 19th seed |
| The collector's edit compares the old position | None of 30 seeds. `keepsTheMoveOfAConsumerThatOvertakesTheCollector` detects it |
| A reader pins the position's version | Nothing, not even `keepsTheRowsOfAReaderAfterThePositionHasMoved`. The pin of the reader's own snapshot probably keeps those files too |

`ChangeModelTest` compares the SQL results with a model under flushes, compactions and folds,
and `StreamPipelineTest` compares a copy with its source on a cluster whose nodes are killed.

## Measurements

Times are psql's, on a local cluster whose nodes shared 4 cores of a machine with a load average of 40 to 70. They are upper bounds.

| 1,000 scattered updates in 100 million rows and 100 files | Time |
|---|---|
| `CHANGES`, first read of a range | 28 to 70 ms; 400 ms in a new JVM |
| The same, before the versions that `wharf_history` shows were cached | 140 to 290 ms |
| `CHANGES`, repeated | 17 to 50 ms |
| Reading a stream; consuming it | 20 to 45 ms; 30 to 50 ms |
| After `VACUUM FULL` has rewritten all files | 126 ms, about 0.6 ms for each file; up to 370 ms for the first read |
| On a node that has neither the version nor the files | 280 to 1,300 ms, then 80 to 230 ms |

| Other cases | Result |
|---|---|
| The reference ingest with 80% updates on 20 million rows, consumed each second | 60,000 to 100,000 rows in 0.5 to 1.3 s, and 3 s in the first round. About 0.7 s of CPU, mostly to read slots |
| 10 million updates in 100 million rows, merged into a copy | 10.5 s on one node, 19 s on two |
| 4 million deletes in 200 million rows, on a node with a heap of 300 MB | 2 to 5.6 s |

The ingest was offered 50,000 rows/s, which overloaded the 4 cores. So the lag at full rate and the effect on ingest are not measured.

## Wrong guesses

- Comparing rewritten files in parallel took 105 to 130 ms against 126 ms, which is within the noise. It was removed.
- DuckDB's delim join for the `EXISTS` was suspected of the out-of-memory error below. `IN` and a `LEFT JOIN` failed too, and DuckDB does not omit an unused
  join: a query that ignores `metadata$isupdate` took 3.8 s instead of 0.1 s.

## What remains

- The joins for `metadata$isupdate` use worker memory. With the sort of a distributed `MERGE`, 10 million updates and 100,000 deletes exhausted 900 MiB within 3 s,
  although one node merges them with 450 MiB. Such a write now runs again undivided, and took 24 to 36 s. Storing the flag in the derived tables would remove the joins.
- A node that lacks the position's version loads a whole checkpoint, and an image stores all descriptors of its table. Both should share pages with the head.
  Nothing was measured with more than a few hundred files.
- A rewritten file is compared by all of its row ids, so the target of 100 ms is missed after a rewrite of about 100 files.
- `SELECT FOR UPDATE` rewrites its rows, so they appear as updated.
- A stream cannot start after its own transaction's writes, which needs a position at that commit.
- An append-only stream is net: it omits rows that were deleted before it was read.
- There is no `metadata$row_id`, no stream on a view, and no automatic retry of a competing consumer's 40001.
