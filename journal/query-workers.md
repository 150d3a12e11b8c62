# Query workers

## Problem

`dense_rank() OVER ()` on a union of 300,000 rows ended the node with SIGSEGV in DuckDB. A subquery in a left join's condition
failed an assertion, after which the instance refused every query while the node reported `up`. On an owner, a crash interrupts
the commits of all groups. The crashing query ran in the light lane, so both lanes need containment.

## Options

The first two were earlier prototypes. The other rejected options were not built.

| Option | Result |
|---|---|
| Reopen the instance in the node | 56 ms for a recovery (median of 145), but no protection from SIGSEGV |
| A child JVM over the node RPC, sending all rows with each query | `SELECT 1` 1.2 to 2.0 ms; a tail of 500,000 rows 28 to 62 ms; a result of 1 million rows 129 to 254 ms |
| Send plans, as a distributed scan does | `PlanEncoding` resolves functions by name, which excludes identity values and the functions that rewrites create |
| Evaluate all Java functions in the node | A round trip for each 2,048 rows, and heavy work at normal priority |
| **Send printed SQL and serialized closures** | Chosen. The printer and pruning stay in the node |
| Forward each session method to the node | A round trip for each identity value. Instead, a call that needs more than the time zone runs in the node, by batch |
| Multiplex standard input and output | No listener, but large results delay small ones. Instead, each query has a Unix socket, and closing it cancels the query even if the worker is suspended |
| The whole heavy process under `SCHED_IDLE` | Its start, cancellation and exit could starve. Only the threads that run DuckDB are idle |

The worker pulls the projected columns of each in-memory segment when its scan reaches them, and caches them by the identity of
their append-only buffer. It requests only the suffix of a buffer that has grown. The node keeps no record of that cache, so a
restart needs no invalidation. Deletion masks and input relations use the same mechanism.

## Cost

Four cores of a shared 32-core machine with a load average of 41 to 68, so small differences are noise. The builds ran alternately,
each in a new cluster; the parent commit d729cdb ran only twice. All figures are with `enable_local_executor = off`. Small queries
are medians from one psycopg connection. TPC-H is `bench tpch --scale-factor 0.2`; the ratio is to plain DuckDB in the same run.

| | 9e5e6f6 | Parent commit | Workers |
|---|---|---|---|
| Count a series of 10 rows, ms | 5.7, 6.0, 6.5 | 4.7, 6.1 | 8.0, 7.9, 5.7 |
| `to_char` of 10 rows, ms | 6.6, 6.3, 5.5 | 6.1, 6.3 | 8.8, 7.9, 9.2 |
| Group a tail of 10,000 rows, ms | 8.4, 9.1, 9.7 | 8.2, 10.0 | 11.6, 13.7, 12.0 |
| Sum a file of 200,000 rows with deletions, ms | 11.8, 11.9, 15.0 | 13.6, 13.7 | 15.6, 14.7, 16.7 |
| Return 196,000 rows, ms | 90, 80, 117 | 90, 101 | 127, 143, 149 |
| 22 TPC-H queries, s (ratio) | 1.61 (1.35), 1.65 (1.58), 1.94 (1.20) | 1.43 (1.48), 2.13 (1.58) | 1.69 (1.48), 2.31 (1.24), 2.00 (1.41) |
| 13 other queries, s (ratio) | 1.94 (2.44), 1.76 (2.37), 1.95 (1.72) | 1.95 (2.45), 2.00 (2.41) | 1.85 (2.51), 1.92 (1.75), 2.07 (2.42) |
| Threads of an idle node, with its workers | 425 | 426 | 79 |
| Resident MB of an idle node, with its workers | 237 | 234 | 465 |

A small query costs 2 to 3 ms more. That was not profiled: serialization, thread wake-ups on busy cores and the worker's JIT
compilation are the candidates. The gain of the vector cache was not measured by itself.

The threads were DuckDB's `async_threads`: by default 4 for each core of the machine, in each of three instances. An instance now
has one fewer than its query threads, and at most 8. The effect on scans of files that are not in the page cache was not measured.

A start takes 1.3 s and 2 s of CPU: 0.6 s to unpack the library, 0.35 s to link and open it, and 0.3 s for the function catalog.
A node starts its workers while it starts itself. Without the optimizing compiler, as in tests, they start on first use.

## Failures

- An executor for each test took `TableScanTest` from 8 s to 98 s. With one for the class it takes 14 s.
- A test that unmaps columns under running queries left a thread interrupted, which closed its socket. The status is now cleared.
- Serializing a chain of 480 operators overflowed the stack. Operands are now written first. The first fix used two record
  components and failed, because serialization orders fields by name.
- Zone rules are registered on first use in each process, so the time zone travels as its id.
- The first design served the worker's requests only during a fetch, so an unread result could have blocked DuckDB's shared threads.

## Limits

A worker's heap is smaller than the node's, and holds whole chunks: 2,048 values of 250 kB exhaust 256 MB. A statement that crashes
DuckDB runs twice, so it suspends its lane for two restarts.

## The initial heap

`bench tpch` showed that exact numeric division of 60 million rows had slowed from 1.4 to 5.5 s. Its callbacks allocate on all of DuckDB's
threads, and a worker's serial collector started with a heap of 64 MiB. With up to 768 MiB, a filter on the quotients of 15 million
rows took 0.34 s instead of 0.56 on one 8-core virtual machine, and 0.41 instead of 1.03 on another, where the build without
workers took 0.56. The worker's resident size after those queries was 450 to 510 MB either way.
