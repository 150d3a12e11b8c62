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

## At 20,000 queries a second

The steps above ran at 500 queries/s. At 20,000 the node collapsed, because each delay caused work that prolonged it. The clients' 08006 errors
matched the benchmark closing its own connections after the drain timeout: every node was still up.

These are single runs with 5 million rows, on 7 or 8 cores of an overloaded machine. In the first three rows the node got only 2 to 7 of its cores, because `setsid` had put it in
another scheduling group. That cost four runs to notice, but it exposed the feedback loops. From the third row on, heaps were touched in advance; from the fifth, no scans ran.

| Change | Queries/s | What limited it |
|---|---|---|
| Before | 200 to 3,700 | A lock holder appended its own snapshot to the log, and hundreds of queries on the skipped ones each computed a difference. So did all that had waited for a build. 13,271 allocation stalls |
| Snapshots are appended in order. A query reads only its own columns of the log. One scan builds all missing rollups | 1,500 to 5,700 | Each delayed query loaded a tiny block of boundary rows, under one lock, and created a window |
| Blocks extend backward and are prefetched. A query whose `now()` explains its window moves nothing | 1,000 to 4,500 | CPU starvation; no conclusion |
| The node has its cores. Moves of up to 30 s need no scan | 5,600 to 13,300 after the first 10 s | The MERGE stalled all queries |
| A bulk difference is summed once for all windows | 6,000 to 17,000, then 0 | The client's collector. A fork loaded boundary rows for each total, for over 10 s |
| A fork loads nothing, and takes 0.3 to 1.1 s | 14,100 to 18,700 on 7 cores; 894,024 answers checked, none wrong | CPU: about 400 µs a query |
| The changes below | All of 12,000 from the third second and through the MERGE, on about 5 cores | |

In the last profile, answers from rollups had 15% of the CPU, top-N 13%, the scans of single customers 10%, the protocol, session and scheduler 19%, and the collector 7%.
The collector had 12% while its soft limit ignored the heap that was already committed. With 17,900 connections, the machine's limit, and 20,000 queries/s offered, the node served 10,000 to 23,000
until the MERGE, and stalled for seconds during it. The cause of that stall was not found.

A second generator, with `avg`, `FILTER`, `HAVING` and buckets of 10 s, found three more limits. With all three fixed, a cold 8-core node served 5,000 queries/s of its 1,500 unnamed statements
from the fifth second, and from the ninth with a p99 of 4 to 46 ms in each 2 s.

- Each constant of a `FILTER` was a measure, so rows had 50 of them. Its operand is now a key.
- Such rows exceeded the assumed 160 bytes, so boundary blocks evicted each other without end.
- A time bucket gains values for ever, so rollups that had it as a spare key outgrew their use. It is now only in the rollups that need it, and is replaced when they are half full.

## Open

- `min` and `max` of a column with many values still need a summary for each statement. Candidates above a bound for each group can be added and subtracted like sums, but the
  oldest bucket of a sliding window loses all of them, and so does `max` of an ascending column for an older snapshot. That needs a repair scan, and was not built.
- A cold node needs about 8 s of scans, one at a time, while the queries without a rollup wait.
- Each node builds the structures of every file, and encodes every changed row.
