# Incremental materialized views

## The problem

`REFRESH` recomputed everything, and nothing ran it. [Streams](streams.md) gave a relation a position in a table, and the changes since as two scannable tables.
The result had to equal a full refresh, with no further evaluator.

## Options

| Option | Verdict |
|---|---|
| `AffectedKeys` and `RestrictedPlan` of the [catch-up](transaction-catch-up.md) | They recompute whole groups, and a day of the reference ingest has 4 billion rows. They also hold rows on one thread's heap, and need a key that leads through the whole plan. We reuse `KeyPath`, which finds their equalities |
| One large plan from the binder | A delta is used several times, executors would not know that it is small, and the choice of a full refresh needs row counts |
| **A sequence of small plans, derived at run time from the bound full refresh** | Privileges, policies and partitions are already in that plan. Each step sees the actual keys of the last, and passes them on as an `IN` list or a range. Chosen |
| Derive sums from the view's own columns | Fails for `avg`, `HAVING`, `round(sum(x))` and any view without `count(*)` |
| Hidden columns in the view | Every reader of a table's columns would have to skip them |
| **Hidden state tables** | Storage, backup and garbage collection need no change. Chosen |

These were compared on paper; only the chosen ones were built.

## The design

`StagedQuery` cuts the plan at each operator that combines rows, and stores its result. Everything between the cuts is linear in each input, and `PlanDeltas` derives its signed rows.
Because old groups are read from storage and never recomputed, sums of floats and ties of `DISTINCT ON` need not be repeatable.

- **Scales and spellings.** The sum of unconstrained numerics has the largest scale of its values, and a group of 1.0 and 1.00 shows either. The state also groups by the scale and by the text, and a second
  state combines those few rows. We first planned to track the largest scale like a `max`, but then nearly every update of a column with mixed scales would have recomputed its group.
- **Errors.** A delta evaluates expressions on pairs of rows that never coexisted. So any error of a derived plan leads to the next more general form, and only the view's own query reports one.
- **Rows of the view** have no key. Equal added and removed rows cancel, and a window pairs the rest with stored rows. If one is missing, the refresh is full.
- **What invalidates a state** is decided in one place, by a hash of the bound plan. A list of DDL statements would have missed functions in policies, or the bounds of a default partition.
- **Intermediate results** are tables of a workspace that never commits. That one mechanism is in memory for small ones, spills large ones, and can be read by other nodes.
- **The record of a refresh** is part of a position that the view holds in itself. In the definition, it would have invalidated every cached plan of the database at each refresh. Its count is the compare-and-swap
  that prevents a double application, so the scheduler needs no lease.
- **Scheduling.** The owner, which follows its database anyway, lists the views' groups in the topology. Rendezvous hashing picks one node in each. No other node follows or polls the database.
- **Views on views.** One transaction for all would be simplest, but changes exist only between committed versions. So a cycle pins one version, and each view reads tables at that and the cycle's views at the head.
  Each record has the change counts of the tables below it, and a refresh that would combine two counts of one table fails.

## What tests found

| Finding | Change |
|---|---|
| Three sessions that refreshed one view in a loop exhausted their reruns, and got 40001 | A rerun does nothing if the view has passed the version that the statement needed |
| A distributed write took the view's addresses for those of its own target, an intermediate table. The fallback hid it; the model test's assertion of the mode did not | Such steps are not divided |
| `current_timestamp(3)` looked like a conversion to the session's zone (by reading) | A test lists the accepted stable functions |
| `date_trunc(...) IN (...)` skips no file: recomputing 3 of 116 days took 2.8 s, and all of them 0.9 s | `BucketRanges` adds ranges of the column |

## Measurements

A local cluster of nine processes shared 4 cores of a machine with a load average of about 70 on 32 cores, so these times are rough. `sales` had 100 million rows of 5 columns over 116 days, and `customers` 100,000.
Times are psql's, in seconds, on a node that does not own the database. Each is one run unless it is a list.

| Change | Day and status: `count`, `sum`, `avg` | The same: `count`, two `max` | Region and status, through a join | Filtered join, 40 million rows |
|---|---|---|---|---|
| `CREATE` | 1.28 | 0.94 | 2.09 | 7.24 |
| None | 0.02 | 0.02 | | 0.02 |
| 1,000 scattered updates, first three runs | 0.33, 0.15, 0.08 | 0.09, 0.10, 0.06 | 0.13, 0.10, 0.08 | **1.07**, 0.75, **3.24** |
| The same, next six runs | | | | 0.31, 0.37, 0.21, 0.16, 0.14, 0.15 |
| 1,000 scattered deletes | 0.07 | 0.07 | 0.06 | 0.17 |
| 30,000 scattered updates | 0.14 | 0.11 | 0.49 | 1.83 |
| One customer, with 1,000 sales | | | 0.49, 0.34 | 0.61, 0.58 |
| 3 million inserts | 0.12 | 0.12 | 0.80 | 1.38 |
| 2 million adjacent updates | 0.39 | 2.81, and 0.92 with `BucketRanges` | 1.21 | 5.95 |

The first refreshes of the large view miss the target of 1 s. We take that to be the load of its columns into the cache, but did not profile it.

For 40 s, 50,000 inserts and 1,000 updates of random old rows arrived each second, with a target lag of 5 s. The first view's refreshes took 0.09 to 0.79 s, and its sampled lag was at most 4.2 s.
The second, whose `max` has a tie in every 10,000th row, took 2.2 to 11 s for each, and lagged by up to 15.6 s, before `BucketRanges`. We did not repeat that run.
At the end, all four views agreed with their queries, the largest by its count and sums.

## What remains

- A count of the rows that have the extreme would spare the recomputation for ties, and for updates that change no aggregated column.
- Sums of floats, `bool_and` and the statistical aggregates recompute their groups.
- Windows with `PARTITION BY` could be states like `DISTINCT ON`, and a window or `LIMIT` above an aggregation could read only its state.
- A view gets no stored index by itself.
- A transaction that has changed a source cannot record a position, so its refresh and the next are full.
- The topology field and the compare-and-swap of the record are not in the simulation.
