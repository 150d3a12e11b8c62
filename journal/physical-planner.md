# One planner and one Parquet writer

## Problem

The order of the executors existed only in the wiring of four wrappers, and EXPLAIN could not name the one that ran. One
unconstrained `numeric` sent a whole table to DuckDB's Parquet writer, and so away from key joins and reads of single pages.

The wiring also hid a fault. A key join's source scan took its projection from the wrong wrapper's delegate, so every batch went to
DuckDB and back. The CPU time of each process showed it: a query worker used 0.5 to 4.4 s in a MERGE that should not need one.

## The planner

`PhysicalPlanner` compiles the candidates and `PlannedQuery` orders them.

| Option | Result |
|---|---|
| Predict a local run's cost from table statistics | Not built. The cost depends on cached columns, indexes and summaries, and a wrong prediction sends a dashboard to DuckDB. The budget check remains the estimate, and EXPLAIN runs it too |
| Delete the history of slow runs | Kept, as `QueryStatistics`. Without it, the third run of a slow analytic query loads its columns |
| Distribution as a candidate of the planner | Not done. `DistributedExecutor` still wraps the general executor, and reruns a failed split on one node |
| Profile a write's query within the write | Needs DuckDB's profile in the worker protocol. The query runs twice instead |
| Keep the synthetic warm-up | Removed. It used 5 s of a core on every node that ran a bulk statement, the owner included, for one fixed schema |

## The writer

A column becomes one or three Parquet leaves, in the structs that DuckDB's writer used, and arrays add repetition levels.

| Storage of an unconstrained numeric | Result |
|---|---|
| Always DECIMAL(38,20) in 16 bytes | Not measured. It cannot be delta-encoded, and needs a BigInteger for each value |
| A fixed-scale type if all scales in the file agree | Misses the common mixture of `12.5` and `12.25` |
| **8 bytes at the file's largest scale, beside the display scale** | Chosen, with 16 bytes where that does not fit. DuckDB scans files of different decimal types separately, because it may cast all to the first file's type |

## Gains

A table of 10 million rows and 7 columns, with the whole cluster on an 8-core virtual machine. Seconds, one run of each build, with a
profiler attached. The `numeric(12,2)` table went first, on a new JVM, so the two types are comparable only in the later MERGEs.
Its gains are the planner's. Those of `numeric` are mostly the writer's.

| Step | `numeric(12,2)` before | after | `numeric` before | after |
|---|---|---|---|---|
| COPY | 4.76 | 4.98 | 6.13 | 3.96 |
| MERGE of 500,000 rows, twice | 1.44, 0.37 | 1.33, 0.64 | 1.95, 1.41 | 0.50, 0.22 |
| MERGE of 5 million rows, twice | 3.12, 2.50 | 1.79, 1.44 | 5.92, 3.86 | 1.91, 1.69 |
| Filtered sum in DuckDB | 0.04 | 0.05 | 0.15 | 0.12 |

## MERGE against DuckDB

`bench merge` into 10 million rows on that machine, in seconds. Identical runs differ by up to 60%. The builds alternated only in
part, and contain unrelated changes too.

| Build | 500,000 rows, first | second | 5 million rows, first | second |
|---|---|---|---|---|
| Before the planner, with the warm-up | 2.87 | 0.82 | 6.18 | 4.79 |
| With the planner | 1.06, 1.37 | 0.67, 0.65 | 3.30 | 2.90 |
| With range reads, and less allocation in the writer | 1.65, 1.58, 1.47 | 0.97, 0.85, 0.70 | 3.98, 3.91 | 3.60, 3.42 |
| With hot loops in short methods | 1.81, 1.26 | 0.83, 0.56 | 2.73, 2.98 | 2.97, 3.44 |
| With a loop for nullable longs | 1.18, 1.37, 1.35 | 0.47, 0.75, 0.62 | 3.30, 3.15 | 3.00, 2.95 |
| DuckDB, in the runs of the previous row | 0.76, 0.89, 0.78 | 0.68, 0.78, 0.68 | 3.28, 2.63 | 2.90, 3.19 |

The dense MERGE is about level with DuckDB. **The sparse one misses the goal of twice its speed**, and a node's first is slower than
DuckDB's. In the first two sparse MERGEs, the JVM's own threads take 34 to 40% of the node's samples, and the key probe cost 1.6 µs
a key. We infer that 8 threads run unoptimized code and share its profile counters. One subtraction loop inside a large method took
9% of a dense MERGE's samples, so hot loops now have short methods without calls.

| Tried on the sparse MERGE | Result |
|---|---|
| Start each key probe at the previous match; unpack deltas from copied words | No change in the profile. Dropped |
| `-XX:-C1ProfileBranches` | First 1.70, 1.59; second 0.88, 1.15. No gain |
| Nine compiler threads | First 1.35, 1.60; second 0.65, 0.69. No gain |
| The trap limits of `bin/jvm.options`, which a local `etl` node lacks | First 1.28, 1.07, 1.34, 0.96; second 0.55, 0.44, 0.54, 0.49. Faster in three of four pairs. Not adopted, because dense MERGE and COPY were not measured with them |

Transparent huge pages gave 3.48 and 3.74 s for the dense MERGE, against 3.98 and 3.60 s. The JDK's ahead-of-time method profiles
are untried.
