# Deleting old rows

## Problem

A `DELETE` skipped the files whose two bounds matched its condition, but a table with projections then read and sorted every deleted row: 3 billion rows at 0.6 us for each of two entries
are an hour of CPU, and leave 6 billion negative entries to merge. With 1% late rows, every retained file also overlaps the range, and went through a query that returns an address for each row.
The target was one minute on 8 cores, beside ingest with late rows and updates of old rows.

## The statement

`ConditionRanges` reduces the condition to one range of one column. `RangeDeletes` reads that column where the bounds do not decide, and sets 64 bits of a mask at a time. No query runs.

| Option for `t::date < d`, `now() - t > i` and the like | Result |
|---|---|
| A rule that inverts each function | Not built: each needs its own rounding and its own handling of zones |
| Delete a safe inner range, and leave the rest to the query | Not built: the query would scan the column of all files with late rows again |
| **A list of monotonic functions, and a binary search that evaluates the comparison** | Chosen. With daylight saving time, it also evaluates both sides of each minute within 25 hours, and gives up if the result changes elsewhere |

The first choice between this path and a query assumed uniform values between a file's bounds. One `infinity` then made a dropped partition look empty. Bounds over 50 years apart now count as a full overlap.

## Time floors

| Option | Why not |
|---|---|
| The floor replaces the delta, and the statement guarantees that no older row is live | Later statements, savepoints and catch-ups all break that guarantee, and each would need a rule |
| Split the delta and its corrections by time | Every term of the correction formula changes, and projections with different time columns cannot share inline rows |
| **Apply the ordinary delta, then the floor, then add the survivors** | Chosen. Whatever the delta says below the floor is dropped, so corrections stay as they are. Any floor is right, and the choice only decides the cost |

Since any floor is right, `FloorPlanner` derives it at the commit from the masks, and does not trust the statement, which only suggests a time. That costs a second read of the column, usually from the disk cache.
It also serves deletes by id, with further conditions or under policies, and projections on another time column: the floor is then the 99.8th percentile of 2,048 sampled rows. If that column is uncorrelated and most rows are deleted,
the survivors are nearly all remaining rows, which is a rebuild.

A late row can commit between the writer's snapshot and its commit. Validating again after every concurrent write would need a reservation that also holds inserts. Instead the floor names the end of the pending list that the writer saw, and spares later items.

| Rule | Seeds of 4 in `ProjectionStateTest` that fail without it |
|---|---|
| Validate again after another write with runs or a floor | 3 |
| Validate again if a refresh has taken an unseen item | None; it has a test of its own |
| Validate again if the base of a build includes an unseen item | None; it has a test of its own |
| Unseen items keep their rows | 4 |
| A floor counts as an edit, so an older start of a build conflicts | 1 |
| A refresh from before a floor conflicts | 2 |
| Later steps of a build get the floor | 4 |
| A survivor that another commit deletes is subtracted | 4 |

The cluster simulation has a table with range deletes and late rows. The variants were not run against it.

## B-trees

A search from the oldest end passed every deleted entry of its key until a merge had purged them. After the second delete [below](#measurements), the first 20 rows of a large customer took
medians of 77 to 192 ms for 15 s, and once 12 s, instead of 4 ms. File bounds cannot give a start, because they count deleted late rows.

A time floor already proves that no other row before it is live, so each run of an index with that column keeps the time, unless the index covers a survivor or a row that the writer has not seen.
An ordered search with equal earlier fields starts there. In a second run, on a machine three times as loaded, the medians were 11 to 55 ms, the maximum 311 ms, and the search for the largest customer took 28 ms before the purge. `RunFloorTest` fails without either exception.

## Declared retention

A step is a SQL `DELETE` in an internal session, so catch-up, foreign keys, streams and admission need no second form. It runs in a transaction block: an autocommit statement binds its name again after a conflict,
and would delete from whichever table has that name then.

| Hazard | Choice | Rejected |
|---|---|---|
| A restored backup | The restore leaves a marker, and maintenance disables the declarations with ordinary DDL before its first step | The cluster's id in the definition, which the binder and `pg_class` would need |
| All clocks step forward | A clock for each table that follows the monotonic one, and catches up at twice the speed after an hour | A limit relative to the newest row: with a wrong clock, `DEFAULT now()` is wrong too |
| A mistyped period | A minimum, no bare numbers and no `m`, a notice, and a minute's delay | An hour's delay if most rows would go: a correct first declaration looks the same |
| A `timestamp` in local time | It expires 12 hours late | The database's time zone, which drivers override |

Steps are at most 3 minutes apart. Each floor discards the merge steps in flight, which argues for rare steps, but a bulk write that catches up across a step compares all of its rows.

## Measurements

One run each.

| Case | Result |
|---|---|
| The oldest 2.96 of 4.3 billion rows of the reference load, with its projections and B-tree, beside that load on separate machines | 33.4 s, with dashboards at a p99 of 32 ms and 808,000 right answers. The node fetched 87 MB/s throughout and was 38% idle. Maintenance purged the B-tree and the projections within 6 minutes |
| 13.4 of 19.1 million rows with gaps, deletes, updates and 1% late rows; two projections and two B-trees; beside 8,000 inserts and 1,000 updates of old rows a second; all nodes on 4 cores of an overloaded machine | 2.7 s and 3.9 s of the node's CPU. After 50 s, the files had shrunk from 266 to 92 MB, the projections from 171 to 54 MB and the B-trees from 311 to 86 MB |
| 2.26 billion of 2.4 billion rows inside `WITH`; 2,397 files, no projection; the same cores | 2.4 s |
| 140 of 200 million rows with 1% late rows and two projections; then only the oldest 1.6 million, whose late rows are in all 200 files; the same cores | 1.6 s and 3.5 s of CPU; 2.0 s and 6.1 s, which is 15 ns for each of the two reads of a time |

## Writes inside `WITH`

An earlier note said that these collect their deleted ids in one set. In the code, only writes by key do. The third case above ran no query, and no statement with a query or with row locks was run above 2^31 rows. The conflict that named "an altered relation" was real: such a statement always ran again whole, and shared the
message of another cause. Its first write now catches up by keys, and only the time of the other parts counts toward the limit on whole runs. `SELECT FOR UPDATE` kept all addresses in a bitmap outside the memory pool, and now spools them.

## What remains

- The time is that of fetching the time column of the retained files, on one node. Steps of a declared retention repeat that for every file whose lower bound, which counts deleted rows, is below the cutoff.
  A stored list of each file's outliers, or a lower bound of its live rows, would avoid it.
- B-trees get a floor only through a projection of the same column, and lose it in a checkpoint, in a clone, and in the output of a merge that had already started.
- One referenced row stops the retention of its whole table.
- The `RETURNING` rows of a write inside `WITH` are in the heap, and only its first write catches up by keys.
- A transaction's own queries scan after a large delete, although its floor would let them use the projection.
