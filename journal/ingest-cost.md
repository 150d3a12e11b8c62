# The CPU of an ingested row

## Problem

One million rows/s on 5 cores allows 5 µs a row. The ingest node needed 10 µs for rows of 14 columns, with `jsonb` and a plain `numeric`.

## Method

An 8-core virtual machine ran the ingest node and a pgjdbc client, and another ran storage and maintenance. Commits had 500 rows: 40% `COPY`,
40% literal `INSERT`, and 20% upserts of 100,000 log-uniform keys in four forms. The row count and a sum were checked after each complete run.
Figures are single runs of 6 to 15 s, and equal loads differed by up to 20%. The later builds include other changes, above all tail
columns that stay encoded, so no figure is the gain of one change alone.

| µs a row | Before | After |
|---|---|---|
| The mix at 400,000 rows/s, increasing keys; of which the collector | 10.3; 2.7 | 6.9; 0.4 |
| The mix at 300,000 rows/s, uuid keys, 20 million rows | 13.8 | 9.5 |
| `COPY` at 200,000 rows/s: text; CSV; binary | 6.0; 6.5; 7.0 | 5.3; 5.5; 5.3 |
| `INSERT`: literals; parameters; `unnest` | 7.4; 7.8; 9.1 | 5.8; 6.3; 6.0 |
| JDBC batch in commits of 250 rows; with `reWriteBatchedInserts` | 11.1; 7.0 | 9.3; 6.5 |

## Changes

| Change | Cost in the profile before |
|---|---|
| A plain `numeric` of up to 17 digits is one long in its vector. Each unflushed value was three objects | The collector took 31% of the node |
| An array element is a substring | 20% under `unnest` |
| Text is validated, split and parsed 8 bytes at a time | 4% |
| `jsonb` is normalized into its vector | 3%, and 7% of the allocation. Its share of the CPU did not fall |
| String vectors and literal spans grow by extrapolation | 19% of the allocation, now 11% |
| `CASE` and `OR` skip the NULL test of a listed column without NULLs | 11% of the upserts' serial section |
| [Shared key filters](key-index.md#shared-filters) | |
| A commit carries 2 MiB of rows inline | 1 MiB ended a batch of upserts at about 3,600 of these rows. Not timed |

The default trap limits of the JIT compiler saved 7% in one pair of runs. They stay off for the reasons in [heap growth](heap-growth.md).

With the client on a third machine, 500,000 rows/s took 3.0 cores, with a p99 of 270 to 430 ms. Higher loads reached 510,000 to
580,000 rows/s on 3 to 4 cores. The network's tunnels took about as much CPU as the node, but the limit was not isolated.

## Hot keys

| 32 clients, `VALUES` | One node | Two nodes |
|---|---|---|
| Always busy, statements/s | 565, 588 | 529, 514 |
| p99 at 400/s, ms | 67 | 148 |

A commit took 4 to 9 ms. The serial section is 1.9 µs a row, so 400 statements/s fill 38% of the time. Running the next batch during
the commit was not built: its deletes would have to be translated to the ids that the owner gives the previous batch's rows.

## Single-row commits

`bench commits` had seemed to lose a third since 9e5e6f6. We suspected the point-write path, but found no such loss after 50 s of
warm-up, with all nodes and the client on one 8-core virtual machine:

| | 9e5e6f6 | Now |
|---|---|---|
| Commits/s, before the changes above | 16,300, 21,400 | 22,100, 25,700 |
| After them, with each JVM sized for 2 cores | 19,800, 23,400, 23,700 | 22,800, 22,600 |
| A writing node's cores in the last of those; the JIT compiler's share | 0.54; 2% | 0.60; 15% |

The difference in CPU is the compiler, which is still at work after a minute. It may explain the loss with the default warm-up of
10 s, where a group has one or two cores of its own. That was not tested.
