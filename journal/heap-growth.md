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
