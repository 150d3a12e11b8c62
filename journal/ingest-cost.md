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

## Shared plans, allocation and flush sizes

A pgjdbc client and all nodes shared 4 cores of an overloaded machine. It offered 220,000 rows/s in commits of 500: 40% `COPY`, and 20% each of literal INSERTs, bound INSERTs and
bound upserts with untyped NULLs. The heaps were 6 GB for ingest and 3 GB for maintenance. Three alternating runs of 16 s after 25 s of warm-up; CPU µs a row, without the JIT compiler.
The client saw no error, and did not check the rows.

| Build, each with the earlier changes | Thousand rows/s | Ingest | Maintenance | One storage node |
|---|---|---|---|---|
| 9d61dbd5 | 112, 86, 101 | 18.6, 21.4, 19.9 | 2.5, 2.6, 2.3 | 1.6, 2.3, 1.8 |
| [Shared plans](shared-plans.md), no head confirmation for `COPY` on the owner, and unrelated changes | 176, 154, 163 | 6.3, 6.6, 5.6 | 2.5, 2.6, 2.1 | 1.5, 1.4, 1.3 |
| Less allocation | 170, 153, 203 | 6.1, 6.3, 5.3 | 2.2, 2.7, 2.1 | 1.6, 1.6, 1.3 |
| Flushes by the owner's limit | 198, 185, 213 | 5.8, 5.7, 5.3 | 1.9, 1.4, 1.4 | 1.4, 1.2, 1.2 |

- The confirmation was two quorum reads, and 8% of the ingest node under `COPY` alone. Skipping it on every node would need the input bytes for a second parse. The owner's head is stale only after a fence.
- The ingest node allocated 2.8 KB for a row of about 150 bytes. Binary numerics now go straight to their vector, definition levels are bits, and a dictionary packs strings of under 8 bytes into their code.
- Maintenance flushed at a quarter of the limit of its own heap, although the owner's limit is the one that refuses writes. Its files were then too small to be final, and were merged again.

What remains is flat: no function has over 5%. Zstd takes 4% of the ingest node, and was kept because each byte is written on three replicas. ZGC takes 6%, and its method entry barriers 3%, although
it collected only every 10 s. A likely cause is the serializing instruction in that barrier: `cpuid` took 5.6 µs on this virtual machine. That was not confirmed.

## The first seconds of a load

A new ingest node got 100,000 rows/s on a table of 10 million, on the same 4 cores. The worst latency of an upsert, in single runs:

| Variant | Seconds |
|---|---|
| One key in ten from the whole table | 17, 19, 8.6 |
| Only recent keys | 2.3 |
| The first variant without the optimizing compiler; with 6 compiler threads | 8.0; 14 |

So the stall comes mostly from loading the old rows' columns. In the run of 19 s, two small loops of those loads, `Bounds.computeBounds` and `PackedLongs.packBlock`, took up to 40% of the node's CPU after 14 s.
In the run of 8.6 s, the compilation log shows both optimized within 0.5 s. We suspect that they otherwise stay in profiled code, whose counters all loader threads share. Nothing was changed.
