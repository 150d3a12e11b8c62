# Sharing summaries among thousands of statements

## Problem

Each large aggregate had its own summary, so builds, memory and upkeep grew with the number of statements. With `bench mixed --statements 5000`,
a node answered 18 to 35 of 500 queries a second, and spent most of its time building summaries.

All figures here are single runs, with the cluster and the client on four cores of an overloaded machine. They show orders of magnitude. The
builds also differ by unrelated changes.

In the standard realistic profile, the node's CPU samples without the JIT compilers were:

| Work | Share |
|---|---|
| Applying differences to summaries | 17% |
| Moving their windows | 10% |
| Direct scans of aggregates and top-N | 15% |
| Building the structures of new files, and their copies in index order | 10% |
| Garbage collection and its method barriers | 11% |
| Applying the log, which already decodes only the columns in use | 2% |

The baseline profile used no summary to speak of: direct scans had 29%, the structures of files 15%, and socket calls 8%.

## Options

Only the last was built. The others were compared by estimates.

| Option | Why not |
|---|---|
| Canonical partial aggregations in the existing summaries | Each query has its own `now()`, so each would copy and merge buckets of thousands of groups: about 0.4 ms |
| Keep all encoded rows of the window | 900 million rows at the target rate |
| Always group by join keys | Two joins to 500 locations make 250,000 groups. It remains the second choice of a statement |
| Rollups: one log of encoded differences and one set of boundary rows for each table, and immutable sums for each rollup and window | |

A query adds the selected groups of a total and the few rows by which its window and snapshot differ. It modifies nothing until those additions have
cost as much as moving the total. Every sum is a set of 64-bit lanes, so one loop serves integers, numerics and floats. That excludes `min` and `max`,
for which partial aggregations remain.

## Steps

`--statements 5000 --connections 200`, with 4 million rows and `--multiple 0.25` unless stated. No answer was wrong.

| Change | Queries/s in the last 30 s | What the profile and the log showed |
|---|---|---|
| Before | 19 to 30 of 500 | |
| One scan for each rollup and window (6 million rows, 0.5x) | Overloaded | Builds dominated. Comparing a `numeric(p,s)` with a constant boxed each value |
| One scan for many rollups, which also covers unseen combinations of keys (the same size) | 13 to 49 of 1,000 | A few late rows leave every zone undecided, so scan costs were a sixteenth of the rows, and windows a minute apart looked adjacent |
| Row counts from samples of the zones | 425 to 568, with a backlog | Rollups were built again and again |
| Short scans do not wait; keys with one value are free (1,000 offered) | 814 to 1,143, with a backlog | One sweep took 97 s. The likely cause was lock holders that yielded to long scans |
| Builds on platform threads; no yield under a lock | 520 to 1,245; p99 446 ms | Delayed queries had created 14 windows instead of 5 |
| Merged windows; one boundary read for each window and sweep | All 500; p99 28 ms, on 1.0 cores | 58 rollups, 5 windows, under 100 MB. The first 30 s had a p99 of up to 9 s |

## Rollups for few statements

At first, four parameter values of one statement started rollups, so they also replaced the summaries of the busiest customers in the standard
profile. At 0.6x with 8 million rows, the node then had 4,083 samples in 20 s, against 4,070 before, and the worst 10 s had a p99 of 9.8 s instead of 3.4 s.
So rollups now start at 24 different statements. They may still win at higher rates, where hundreds of customers have summaries. That was not measured.

## Two smaller changes

Neither was measured by itself.

- The summaries of single values share differences that are sorted by the column (`KeyedChanges`). Each used to test every changed row.
- A top-N summary stores only the sort keys and the primary key, so select lists share it. Each answer now costs a lookup of its rows.

## Open

A cold node needs dozens of scans, one at a time, while queries wait. Each node still builds the structures of every file, and encodes every changed row.
