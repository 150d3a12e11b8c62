# The cost of a dashboard query

## Problem

40,000 queries a second beside ingest on 8 cores leave 130 µs for a query. The baseline mix cost about 200. A query for one customer
over 200 files cost 680, and a table gains a file each second at 20x.

## Method

All figures are CPU time of the session threads, from an 8-core virtual machine with two dashboards nodes of different builds under
the same load. One build varied by up to 30% between runs, so only a pair is comparable, and each pair ran once or twice.

The static table has 200 files of 420,000 rows, Zipf-distributed customers, and one late row in 1,000. pgbench held 8 connections.
`long` sums a rare customer's rows in all files, `past` groups them in a fifth of the files, and `latest` takes the newest 20. `join`
groups a customer's rows among the newest million by a dimension.

**Memory latency dominates.** In a C loop over 512 MB, a dependent load took 400 ns and an independent one 19 ns. With huge pages they
took 295 and 20. I had expected the objects of each file to dominate, but they cost 0.55 of its 3.4 µs.

## Changes

| Pair, µs before and after | `long` | `past` | `latest` | `join` |
|---|---|---|---|---|
| Outliers, lazy index search, stored value ids, prefetch of every value | 655 to 516; 679 to 585 | 364 to 254; 375 to 225 | 221 to 121 | 197 to 152 |
| Copies in index order instead of any prefetch | 502 to 398; 449 to 391 | 273 to 229; 204 to 230 | 105 to 124 | 144 to 102 |
| Prefetch of the first load in each file | 495 to 327; 483 to 337 | 288 to 209; 259 to 158 | 117 to 104 | 101 to 111 |

Profiles separate the parts of the first pair:

- **Outliers.** A late row lowers the minimum of every zone, so a window read each candidate's timestamp. A segment now has the bounds
  of its other values, and a flag for each 16 rows. The range test of `long` fell from 185 to 66 µs.
- **Lazy index search.** A top-N query searched the index of every file before it ranked them. This is the gain of `latest`.
- **Stored value ids.** Grouping hashed the text of unflushed rows, a dimension's too, in every query: 21 µs of `join`.
- **Prefetching every value lost** (7c3b07c9). Reading the values of `long` rose from 178 to 240 µs. Its loads already overlapped, and the
  limit is probably the rate of page walks. Only fewer pages help.

A **copy in index order** makes the values of one key adjacent. [Vectorization](vectorization.md) had rejected it for its cost in
warming. It is now built for one column of one file at a time, once a quarter as many values have been read through the index. The
background loaders took 2% of a node at 5x. What remained was five dependent cache misses for each file, which prefetching does overlap.

## The benchmark's mix

| Pair | µs before and after |
|---|---|
| Baseline, 250,000 rows/s and 8,000 queries/s on each node: the first pair above | 190 to 184, within noise |
| Realistic without `recent_top_customers`, 100,000 rows/s and 4,000 queries/s: the same | 470 to 420 |
| Baseline: the JDK's default trap limits, twice with the cores swapped | 195 to 170; 190 to 165 |
| Baseline with those limits and transparent huge pages: G1 instead of ZGC | 165 to 158, with pauses of 13 to 26 ms |

The baseline's profile is flat: apart from the socket write, no method has over 4% of the session threads' time. Joins take 11%, key
searches 7%, pruning 3%, and sockets 12%. A query allocated about 70 KB. Group tables, joins and chunks now allocate less, which was not
measured by itself.

## Other forms of a statement

| µs, including the socket | Prepared | Unnamed statement | In `BEGIN` and `COMMIT` | Literal SQL |
|---|---|---|---|---|
| Key lookup | 31 | 30 | 63 | 104 |
| `join` | 188 | | | 730 |

The JIT compiler was still busy with the planner in the runs of literal SQL. Plans that were never used again filled the statement cache,
and the collector took 16% of the node. A text without parameters is now cached at its second use, and the collector takes 5%. A
literal key lookup fell from 190 to 110 µs of the whole process, in separate runs. Replacing literals with parameters was not tried:
it changes their types, constant folding and the time of errors.

## What is left

A window still costs 1.6 µs for each file that it covers, and `latest` 0.3. Late rows keep a past window from pruning newer files.
Larger files, or an index over many files, would remove that. Deletion masks cost a cache miss for each candidate.
