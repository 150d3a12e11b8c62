# Heap growth

## Problem

The first run of the main job on ten virtual machines had an ingest p99 of 2.4 s and a dashboard p99 of 0.5 s, on mostly idle
cores. The collector's log showed ZGC safepoints of 100 to 270 ms, and young collections of 3 to 5 s.

Touching a gigabyte of new memory took 5 to 6 s on those machines, and about 1 s if the guest had used it a moment before. The
hypervisor backs memory on first touch, and takes free pages back. ZGC lets the heap grow to 10%, 20% and 30% of its maximum
before its first collections, and then as far as the allocation rate allows, so for minutes nearly every allocation was a first
touch. A thread that is committing a page delays a safepoint, and with it all other threads.

## Options

| Option | Result |
|---|---|
| Pre-touch the whole heap | Over a minute of start-up for a 14 GB heap, and all nodes of a local cluster would hold their maximum |
| Transparent huge pages | 3.5 to 4.6 s a gigabyte, with single faults of 10 to 17 ms. ZGC's shared mappings do not get them by default either |
| A small maximum heap | Leaves no room for the column cache |
| Keep the soft limit 1 GB above 1.5 times the old generation's live size | Chosen. The heap grows only as live data does |

The change was not measured by itself on the same machines. On a shared 32-core machine, the next run had p99s of 54 ms and
10 ms.

## A second cause

The ingest node still spent 40% of its CPU in the collector, and once ran out of memory. The guess was that the cache budgets
added up to too much. A histogram showed 5.5 million literal nodes instead: the benchmark made its driver prepare every
statement by name, and the driver closed the one-off 500-row INSERTs only when its own heap was collected. The benchmark now
sends them unnamed, as the driver does by default.

## Deoptimization

Latency also spiked when a MERGE committed, although no query waited for a load. The guess was that branches which had never
run, such as subtracting deleted rows from a summary, made the JIT compiler discard the hot paths. With
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` it compiles untaken branches too. At 4x load on 4 million rows and a quiet
machine, the worse p99 of three alternating runs fell from 103, 81 and 74 ms to 35, 57 and 50 ms, and total CPU time by 6%. The
low-pause nodes now use both options.

In those six runs the checker could not decide 109 to 308 answers each, because the benchmark had been given 40 insert
connections, more than its search for a snapshot allows. It decided no answer to be wrong, among those that it printed, and the
reconciliations were exact. The benchmark is back at 20.

## The initial heap

Live data still grows under load, and each new page is committed by a thread that serves a client. At 8x load, which saturates
the ingest node, three alternating runs had dashboard p99s of 336, 100 and 93 ms with an initial heap of 256 MB, and 22, 15 and
42 ms with 5 GB. The first of each was disturbed by the host. The cluster started in 7 to 9 s either way, so the low-pause nodes of
a local cluster now start with a third of their heap.

## Preallocation

Nodes on separate machines still stalled without any fault. The suspects were idle-priority threads, first-touch memory and CPU steal.
The safepoint log showed waits of 140 to 460 ms to *reach* a safepoint. ZGC commits a page with
`fallocate` on the thread that needs it, inside the VM, and a medium page of 32 MB takes 160 ms at 5 s a gigabyte. A pre-touched initial heap of
2 GB only moved the waits to when the heap passed 2 GB.

The baseline profile at 5x without scans, on four 8-core virtual machines, with heaps of 14 GB; one or two runs of 70 s each, on different machines.
The figures are the dashboards node's.

| Option | Longest pause, ms | All pauses, s | CPU, s | Of which JIT | Resident, GB |
|---|---|---|---|---|---|
| ZGC | 459; 359 | 3.9; 3.3 | 275; 303 | 37; 37 | 4.4 |
| G1, with a goal of 20 ms | 148 | 5.3 | 320 | 42 | 11.4 |
| G1 with huge pages | 319 | 5.4 | 276 | 36 | 10.3 |
| The same with the default trap limits | 262; 212 | 5.6; 4.2 | 283; 269 | 50; 46 | 10.7 |
| Generational Shenandoah, with huge pages; with the default trap limits | 66; 35 | 0.3; 0.3 | 465; 428 | 84; 84 | 14 |
| **ZGC, with a thread that extends its heap file ahead of it** | 32; 31 | 0.4; 0.6 | 290; 299 | 39; 35 | 4.3; 4.0 |
| The same with less inlining | 17 | 0.3 | 303 | 23 | 4.4 |
| The same with compact headers and the default trap limits | 33 | 0.6 | 342 | 57 | 4.2 |

The ingest node's longest pause fell from 165 and 369 ms to 8 and 13 ms. The thread calls `fallocate` through the foreign function interface, in which
state it delays no safepoint. It replaces the large initial heap, which delayed every start.

A wrong guess: the trap limits do not cause the long compilations. Without them the compiler works more, because it compiles again. Less inlining saves
a third of its time and spends as much in the compiled code, so it loses in a long run.

G1's `G1ConcRefinementThreads=0` went too: the idle-priority threads that needed it are now in the query workers.

## Trap limits and headroom at 14x

Limits of 0 also disable loop predication and the intrinsic that allocates a capturing lambda, which cost 13% of the query CPU in two paired runs. So they
were timed again: the baseline profile at 14x (28,000 queries/s) on 24 cores, from a just-started cluster, in two series of three alternating runs.

| Series | Limits | Queries/s in the first 10 s | In the fourth 10 s | Dashboards' cores, of 8 | Dashboard p99 after the MERGE, ms |
|---|---|---|---|---|---|
| 5da7d9e | 0 | 21,230; 22,712; 26,692 | 21,593; 24,041; 28,914 | 6.7; 7.0; 6.8 | Backlog; backlog; 223 |
| | The JDK's | 3,320; 3,444; 5,191 | 22,433; 31,614; 33,440 | 6.6; 6.8; 7.0 | Backlog; backlog; 705 |
| d60568d | 0 | 24,864; 25,997; 27,756 | 31,495; 29,864; 27,931 | 6.6; 6.4; 6.0 | 229; 171; 354 |
| | **1 for each method** | 21,714; 21,621; 26,348 | 27,919; 27,999; 27,973 | 5.8; 5.8; 5.6 | 24; 28; 132 |

The JDK's limits give the best code, but lose the first 10 s to recompilation. One trap of each kind keeps most of both gains.

The runs with the JDK's limits also had a headroom of a fifth of the heap instead of 1 GB. The collector's threads then used 0.12 to 0.17 cores on the ingest and
dashboards nodes instead of 0.25 to 0.51, so that stayed.

At 20x, a ninth core for the dashboards node, taken from `etl`, was not adopted. In three alternating runs the dashboards' p99 after the MERGE was 582, 1,343 and 309 ms
against 11,141, 2,163 and 136, and the client was near its own limit at 6.9 to 7.4 of 8 cores.
