# The stall of a new node

## Problem

In `bench mixed` on a new cluster, the ingest p99 is 4 to 20 s during the first 20 to 30 s, and 30 ms afterwards (the realistic profile at 4x, the
baseline at 12x). The suspects were [cold column loads](cold-start.md) and JIT compilation. This entry has its measured causes, and [warm-start.md](warm-start.md) what was built.

## Method

Commit `d4b58108` on Temurin 25.0.3. All nodes and the client shared 8 cores of a busy 32-core virtual machine, so latencies are noisy. The loads of 4x and 12x were not run.

- **Upserts.** A new owner with empty caches and `ActiveProcessorCount=5` takes 100,000 rows/s into 10 million rows of 14 columns, open loop, for 9 s.
  A fifth are upserts of 500 keys, of which over a tenth come from the whole table. The rest is COPY. The client checks no rows.
- **Mixed.** `bench mixed --profile baseline --seed 1 --rows 4000000 --merge-rows 100000 --connections 100 --scans 0 --other-databases 0 --bursts 0
  --closed-loop-seconds 0 --warmup-seconds 0 --before-seconds 20 --after-seconds 3`, with `ActiveProcessorCount=4`. No answer was wrong.

## Causes

### Upserts wait for Parquet decoding

One longer run of the upserts had JFR and `jstack` attached. Its worst upsert took 5.5 s, and its worst COPY 0.6 s.

In a dump during the stall, 34 of the 40 row readers waited for a decoder permit in `PagedRowReader.decodeRows`. JFR shows 62 thread-seconds of their
waits for permits, against about 5 for downloads. Key index readers waited 22 thread-seconds for downloads; whether that delays upserts was not isolated.
The backlog ended when the column loaders finished.

| Threads of the owner | CPU time in the 6 s of the stall, s |
|---|---|
| C2 and C1 compilers | 6.7 and 1.7 |
| Column loaders | 7.8 |
| Row readers | 3.8 |
| Commit threads | 1.5 |
| Young collections | 0.9 |
| Heap preallocation | 0.5 |

### The decoding loops run in the interpreter

Of the column loaders' 363 samples, 225 were in interpreted frames of `Bounds.computeBounds` and `PackedLongs.packBlock`. Of the row readers' 85,
40 were in an interpreted `DeltaEncoding.decodeMiniblock`.

`-Xlog:jit+compilation=debug` shows why. In all five logged runs with the default options, the first compilation of each of the three was an on-stack replacement
by C2: **they skipped C1.** That of `computeBounds` began 0.9 to 2.2 s after C1 had begun its caller, although it was queued earlier.
HotSpot's `CompilationPolicy` explains this order:

1. The interpreter profiles a hot method that C1 has not compiled yet. With that profile, the method can enter C2's queue directly.
2. A queue is ordered by the highest tier that each method has reached, and only then by how hot it is.

So the hottest loops wait in the interpreter behind every method that already has C1 code, while their threads hold the decoder permits.

### Compilation saturates shared cores

CPU seconds in two runs of mixed, from `/proc`. Each period is a little over 8 s. The client and other processes used the rest of the 8 cores.

| | First period | Second period |
|---|---|---|
| All threads of all nodes | 44, 45 | 45, 41 |
| C2 | 12.8, 13.3 | 19.4, 16.1 |
| C1 | 4.0, 3.9 | 2.0, 1.6 |
| Awaited column loads and row readers | 4.4, 5.3 | Under 1.5 |
| Sessions | 4.1, 4.2 | 4.7, 9.0 |
| Heap preallocation | 2.9, 2.2 | 0.7, 0.9 |
| Idle | 3.3, 4.4 | 3.4, 9.6 |

The compilers take 38 to 47% of the nodes' CPU time, about two thirds to three quarters of it on the ingest and dashboards nodes. Dashboards stall longer than ingest; their waits were not profiled.

## What was tried

A figure is one run. The rows of the default and of `-ProfileInterpreter` alternated, as did those of the default and of C1 alone in mixed.

| JVM options | Worst upsert, s | Mixed, first 10 s: ingest p99, s | Dashboard p99, s |
|---|---|---|---|
| Default | 4.5, 3.6, 4.0, 6.0, 4.4 | 2.6, 2.8, 3.0, 3.4 | 3.9, 4.3, 4.9, 4.6 |
| `-ProfileInterpreter` | 0.16, 2.4, 3.3, 3.1 | 1.2, 2.8, **6.4** | 2.6, 5.0, **10.6** |
| C1 alone: `TieredStopAtLevel=1` | 2.7 | 1.8, 1.8 | 2.9, 3.1 |
| `Tier3LoadFeedback=10000` | 3.1 | | |
| That and `-ProfileInterpreter` | 4.0 | | |
| 12 permanent compiler threads | 4.4 | | |

Another default run of mixed is excluded, because two other clusters started on its cores. Its dashboard p99 was 25 s, and 29,821 requests failed.

- **`-XX:-ProfileInterpreter` removes the second cause.** In all four logs C1 compiled the three loops first, and the worst upsert was about a third shorter.
  The run of 0.16 s did not repeat, and is unexplained. The option is **not adopted**: mixed showed no gain, its worst run may or may not be noise,
  and the effect on the speed of a warm node was not measured.
- **C1 alone still stalls for 2 to 3 s.** No order of compilation is therefore likely to reach 200 ms. The work must be done before the load arrives.
- **Wrong guess: the loops stay in C1's profiled code.** They never reach it.
- **Wrong guess: C2 has too few threads.** More changed nothing.
- **Never waiting for a load during congestion** in `ColdLookups` did not help. The worst upserts took 4.0, 3.8, 3.6 s, and those sent after 3 s
  took 3.8, 2.8, 3.6 s, against 1.0 to 3.5 s by default.

## What to build next

1. Time `-XX:-ProfileInterpreter` on a quiet machine: mixed at 4x and 12x, and warm `tpch` and `merge`. It needs only `local.group_defaults.java_options`.
   If it costs nothing there, add it to `bin/jvm.options`.
2. Before `up`, decode and pack a generated Parquet file with each encoding, through `ParquetReader` and `ColumnPacker`. The compiler queues should be short
   then. Check in the compilation log that the three loops have C2 code before the first client. With `PerMethodTrapLimit=1`, include NULLs and several bit widths.
3. Let an owner load the key indexes and lookup columns before its first upsert. `TableCache.loadWorkingSet` loads only the structures of scans, and `warmFiles` loads
   those of lookups only for a table that has had some. By the code, a bulk load into a new table therefore warms no column. The 10 million rows above cost 8 CPU seconds with cold code.
4. Remove the rest of the compilation from the first seconds, by a warm-up of COPY, upserts and queries, or by an ahead-of-time cache with method profiles.
   COPY reads no column, and its worst request still took 0.4 to 0.8 s.
