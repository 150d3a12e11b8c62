# Vectorizing the local executor

## Problem

A filtered group-by took 120 ns a row, against 2.7 ns for hand-written Java on the same bit packing and 13 ns for QuestDB. The
executor copied and hashed the text of each row, read each value through a checked `ByteBuffer`, and made a virtual call for each
aggregated value. A list of pairs, `lower(email) = $1` and a keyset page of uuids had no index.

All figures are from an 8-core virtual machine, with the nodes' JVM options.

## Design

- **Value ids instead of dictionary vectors.** A dictionary form of `BytesVector` would have put a branch into every reader in every
  module. Columns are lazy, so rows only need to tell which of them have identical values. Keys and functions are then computed for
  one row of each id. No unused dictionary entry is evaluated, so a deleted or hidden value raises no error.
- **Filters work on bitmaps.** One 64-bit load compares all the packed fields in it; NULLs and deletions are whole words.
- **A plain numeric of up to 17 digits is packed** with its scale. It is still boxed when it is read.
- **A filtered scan is admitted as a whole**, by a static estimate of 100 ms. Timing its first batches would be more exact, but
  would make the choice of executor depend on the JIT compiler. Unfiltered scans still go to DuckDB, which has all the cores.
- **A function index holds hashes.** The rows of a chunk for which the function fails are always candidates.
- **A keyset page takes two passes.** A sample from each segment's ordered index yields a bound, and a range scan the exact result.
- **A tuple list is recognized in the OR**, so that the spelled-out form gains too. DuckDB gets it as a semi-join.

## Scans

Nanoseconds of thread CPU time for each of 400,000 rows, of which a filter keeps half; all columns but the timestamp have NULLs.
The first and last columns are three paired runs. The others are single runs, each adding to the one before.

| Query | Before | Value ids, primitive loops | Flags for 64 positions, packed numerics, new `CASE` | Fields compared at once | Final |
|---|---|---|---|---|---|
| Count and sum by text | 83, 75, 86 | 15 | 20 | 10 | 11.7, 10.8, 7.2 |
| Count, sum and max | 44, 42, 43 | 21 | 21 | 10 | 13, 13, 9 |
| Sum of a product by two keys | 108, 108, 112 | 36 | 29 | 15 | 22, 22, 14 |
| Count by `date_trunc` | 98, 90, 97 | 18 | 15 | 7 | 10, 10, 7 |
| Plain numeric by `upper(text)` | 207, 197, 207 | 77 | 38 | 24 | 22, 31, 21 |
| Sum of a `CASE` | 113, 114, 117 | 62 | 32 | 31 | 16, 25, 25 |
| Join of a quarter of the rows | 49, 49, 50 | 38 | 40 | 35 | 18, 26, 26 |
| Top 10 | 25, 37, 38 | 21 | 18 | 10 | 7, 9, 12 |

**Wrong guess: the filter loop waited for its own stores.** Computing flags first gained nothing. The cost was the load of each field.

Through pgjdbc on 5 million rows, one run:

| Query | Median, ms | Slowest execution, ms |
|---|---|---|
| 500 pairs | 5.3 | 617 |
| 5,000 pairs | 21 | 228 |
| `lower(email) = $1` | 0.8 | 886 |
| Page of 50 by uuid | 2.1 | 797 |
| Page of 50 by text | 0.9 | 566 |
| Filtered group-by | 54 | 726 |

In the last four, the slowest is the third execution, which builds the structures. 32 busy clients completed 112 group-bys a second.

## Dashboard queries: no net gain

Microseconds of the dashboards node's CPU for each query, on 8 million rows, with the whole cluster and the client on the machine.
The later build also has window summaries, separate segments for updated rows, and the session scheduler.

| | e64e3d0 | After | After, with the default trap limits |
|---|---|---|---|
| `bench reads`, 64 connections | 98, 103 | 99, 100 | 85 |
| Baseline `bench mixed` at 2x, following and warming included | 409, 393 | 418 | 381 |

Without ingest, the executor's share fell from 49% to 38%, of which no method has over 4%; socket writes take 22%. With ingest,
summaries took 23%, socket writes 8%, the collector 8%, committing new heap 7% and warming 6%. The machine was saturated in
those runs, with p99s of seconds in both builds, so they say nothing about latency or the burst.

With the trap limits at 0, the allocation of capturing lambdas showed as a native call, at 5% of the node.

## Tried and not adopted

| Option | Microbenchmark, ns a row | Why not |
|---|---|---|
| Vector API, range test of unpacked longs | 1.5 scalar; 0.8 by gather; 0.13 consecutive | It would serve only tails. Packed comparisons are 6% of a scan, and the API needs an incubator module in every JVM |
| Covering equality index, three columns | 75 to 31 for runs of 10 rows; 43 to 3 for runs of 500 | It copies each column for each index, while warming is already 6%. Reading packed values by position is 6% of a read-only node |
