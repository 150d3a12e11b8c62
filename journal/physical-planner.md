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

## A node's first MERGE

A restarted `etl` node with its cached files copied 500,000 rows into a staging table, and merged them into 10 million four times,
with a rollback after each. Milliseconds, in one typical run on an 8-core virtual machine:

| Step | First | Fourth |
|---|---|---|
| Parse, bind and plan | 90 | 9 |
| Read the source | 270 | 16 |
| Find and sort the keys | 270 | 31 |
| Decode the target and evaluate | 240 | 83 |
| Encode, upload and check | 250 | 100 |

No step dominates. Each meets its loops in the interpreter or in profiling C1 code, and the statement loads about 800 classes, 500 of them
lambdas. Of its samples, 28% were in the compilers, 14% in the interpreter and at least 19% in C1 code. Medians of six alternating runs:

| JVM options | COPY | First MERGE | Second | Fourth |
|---|---|---|---|---|
| `bin/jvm.options` | 1,090 | 1,570 | 440 | 270 |
| A fixed number of compiler threads | 1,140 | 1,470 | 460 | 260 |
| 12 compiler threads | 1,160 | 1,700 | 450 | 260 |
| Only C1, without profiling | 820 | 960 | 350 | 340 |

So profiling and C2 cost the first MERGE 0.6 s, and even without them it takes three times as long as a warm one. C1 alone was not
adopted, because all nodes share their options and it costs warm code a quarter. In two or three runs each, `-XX:-TieredCompilation`,
`Tier3DelayOn=1`, higher load feedback and fewer loop optimizations gained nothing, and `-XX:-BackgroundCompilation` doubled the time.
In `bench merge`, ZGC with trap limits of 0 took 1.39 and 1.42 s, and G1 with the default limits 1.41 and 1.49 s.

`FunctionCatalog` took 3% of the samples, all on the session's thread, so a node now initializes it when it starts. We did not time
that by itself.

In the realistic profile of `bench mixed` at 1x on three machines, a first MERGE took 2.5 s. The statement needed 0.8 s. Its commit
waited 1.5 s for the dashboards node, of which 0.3 s built columns and 1.2 s prepared summaries. The catch-up ran within that wait.

## One merge operator

Point writes and key joins had each recognized the join on the primary key, and each had assembled the inputs of its row programs.
`KeyedWrite` and `MergeOperator` now do both, so a bulk `UPDATE ... WHERE key IN (subquery)` became a key join too. The callers differ
only in how they find target rows: in the column cache, or by page.

| Not merged | Why |
|---|---|
| `RangeJoin` | It only divides a plan by key range. Each part is planned as usual, and so reaches the operator |
| `KeyRecomputation` | It restricts any plan to some keys, also joins on other columns. Running the restricted plans took 5% of its samples |
| `WriteKeys` as the key join's input | The planner and other nodes receive only the plan. Both now find equalities with `KeyPath.findEqualities` |
