# Warming up before a node joins

## Problem

A new node compiled its code under its first load, and [stalled for seconds](start-stall.md).

## Design

`CodeWarmer` starts two more nodes inside the process, through the same `ComputeNode.startServices`, on a store in the heap. One owns a database and the other follows it.
pgjdbc clients send them COPY, inserts, upserts, bulk MERGEs and queries on a table with one column of each common type.

- **Before the registration**, so that a warming node holds no lease and is nobody's watcher.
- **Not during an outage.** A cold node that serves is better than none. The topology and a connection to a peer decide.
- **Mostly small batches.** The JVM compiles by call counts, and a statement's methods are called far less often than a row's.
- **A fixed duration.** The compilers are still busy after 25 s, so their idleness is no usable end.
- **Wrong guess: the memory pool's weak references release the private caches.** Under ZGC, the private nodes stayed in a heap of 120 to 140 MB, although a dump showed no strong
  path to them. `HeapMonitor` reads the references every 100 ms, which marks their referents during a concurrent cycle. They are now unregistered.
- A temporary database in the real cluster was rejected by reasoning: it would load the store and the other groups, and a crash would leave it behind.
  The price is that the store's client and the storage nodes stay cold.

## Measurements

A default local cluster on 24 cores of a quiet 32-core virtual machine, with the client on the other 8. `bench mixed --profile baseline --seed 1 --rows 10000000 --multiple 6
--warmup-seconds 0 --before-seconds 19 --after-seconds 1 --bursts 0 --closed-loop-seconds 0 --other-databases 3`. The client's JVM is cold too. Each row is **one run**, with a thread dump
of both nodes after 2 s. No answer was wrong.

| Warm-up, s | JVM options | Ingest p99, first and second 10 s, ms | Dashboard p99, the same | Misses | Ingest node's CPU in the first 10 s, s | `cluster start`, s |
|---|---|---|---|---|---|---|
| 0 | | 4,047; 59 | 13,173; 11,993 | 1,471 | 43 | 18 |
| 0 | Cache | 3,473; 42 | 7,799; 5,636 | 637 | 41 | 13 |
| 15 | | 1,311; 25 | 1,597; 5 | 0 | 40 | 29 |
| 15 | Compilers | 1,819; 21 | 2,589; 5 | 431 | 40 | 28 |
| 15 | Compilers, no traps | 2,130; 25 | 2,023; 6 | 196 | 37 | 30 |
| 15 | Cache, compilers | 1,327; 23 | 2,490; 5 | 534 | 35 | 29 |
| 15 | Cache, compilers, no traps | 1,122; 23 | 1,876; 5 | 9 | 33 | 28 |
| 30 | Compilers, no traps | 967; 24 | 1,868; 5 | 0 | 24 | 43 |

*Cache* is Java 25's ahead-of-time cache of 72 MB, trained on 20 s of the warm-up. *Compilers* is `CICompilerCount=6`. *No traps* is `PerMethodTrapLimit=0` with `PerBytecodeTrapLimit=0`.

- **The default of 20 s** lies between the measured durations, and was not timed itself.
- **The cache is not adopted.** It holds profiles but no machine code, so it alone leaves a stall of seconds. With it the warm-up completed 20 to 60% more requests, which
  the latencies did not show. It would add a training run to each build.
- **Wrong guess: more compiler threads, or no speculation, would end the stall.** Neither showed a gain, and neither is adopted.
- **The target of 200 ms from the first second is missed.** In the dumps, most of the dashboards' blocked sessions wait for the first load of columns, of a table that their node has never read.

## At 16x

The baseline profile on 5 million rows, with phases of 25, 5 and 10 s, on a 32-core machine that ran nothing else. Three alternating runs; the host was contended
during the first pairs. The commits differ in more than the warm-up, so the gain is not its own. No request failed, and no answer was wrong.

| | e493ee98 | 37da3b7c |
|---|---|---|
| Ingest p99 in the first 10 s, s | 13.7, 7.3, 7.2 | 5.3, 2.2, 2.4 |
| Ingest p99 from the start of the MERGE, ms | 11,141; 48; 77 | 52, 46, 38 |
| Dashboard p99 from the start of the MERGE, ms | 8,356; 3,260; 721 | 5,374; 1,655; 167 |
| MERGE, s | 3.6, 2.8, 2.9 | 1.5, 1.6, 1.5 |

The dashboards node is the bottleneck, at 7.5 to 7.9 of its 8 cores; ingest uses 3.2. A row costs 4.0 µs in ingest, 1.2 in maintenance and 2.0 in storage, followers excluded.

The realistic profile at 6x on 10 million rows, measured in the same way, shows a possible regression of the dashboards. Its cause is not known.

| | e493ee98 | c5c407cd |
|---|---|---|
| Time that the cores waited for the host, s | 61, 86, 99 | 588, 13, 168 |
| Ingest p99 in the first 10 s, s | 10.4, 10.4, 10.2 | 14.2, 4.1, 4.6 |
| Ingest p99 from the start of the MERGE, ms | 4,129; 91; 109 | 13,894; 120; 3,375 |
| Dashboard p99 from the start of the MERGE, ms | 438, 112, 161 | 6,717; 291; 528 |
| Answers of about 600,000 that the checker rejected | 5, 0, 0 | 15, 0, 53 |

Answers were rejected only while ingest was seconds behind. The six messages that were kept say that too many commits had no known order for a complete search,
so those answers are neither shown to be right nor wrong. Every reconciliation was exact.
