# Reading one key from many files

## Problem

At 20x, a dashboards node of 8 cores has 200 µs for each query and its 25 ingested rows. These are the shares of its CPU samples at 2d38bc9f,
one run each on 6 cores of an overloaded machine, on which the baseline reached under half of its query rate and the realistic run gave no report:

| Work | Realistic, 5x offered | Baseline, 10x offered |
|---|---|---|
| Direct scans of aggregates and top-N | 24% | 18% |
| Summaries | 13% | 2% |
| Key lookups and result columns | 6% | 5% |
| Sockets, protocol and scheduler, refusals included | 24% | 29% |
| Applying the log | 2% | 4% |
| Structures of new files | 5% | 6% |
| Their copies in index order | 4% | 7% |
| Garbage collection; heap preallocation | 7%; 5% | 11%; 3% |
| JIT compilers | 3% | 5% |

## Method

That machine could not run 20x, so one thread of a harness simulated it on the local executor: for each simulated millisecond, two commits of 500 rows and 40
queries of the benchmark's shapes, with flushes and sweeps but no compaction. The table started with 24 million rows in files of 800,000, or 12 million
for the baseline. Two builds ran at the same time, and **only such a pair is comparable**: a key lookup took 35 to 63 µs as the machine's load varied.
Each pair ran once. The hashes of all answers were equal in each pair.

## Changes

| Change | Its own effect |
|---|---|
| A copy in index order is built from one verified heap copy, instead of verifying a block for each value | Background threads: 0.37 to 0.07 cores; baseline 0.92 to 0.18 |
| Deletion masks in index order (`IndexOrderDeletions`), and range tests on adjacent values | Realistic mix: 342 to 319 µs |
| One index and one set of copies for up to eight files (`FileGroup`) | With the above: 311 to 241 µs. Background threads rose from 0.23 to 0.57 cores, while they still grouped the initial files |
| `KeyedChanges` hashes its steps, covers bulk writes, and makes others wait for a large step | CPU time in the 100 ms after an update of 450,000 rows: 1.73 to 1.51 s. Otherwise within noise |
| Key indexes with consecutive codes skip the filter and the search | Baseline `recent_top_customers`: 532 to 321 µs |
| A better hash for the value ids of short strings | Baseline `recent_statuses`: 274 to 75 µs. **The harness's statuses differ only in their eighth byte; the benchmark's do not** |
| Joins hash each narrow key once; queries scan a growing chunk instead of waiting for its index | Not measured separately |

| µs, 2d38bc9f and then with the changes | Realistic | Baseline, without the join change |
|---|---|---|
| `customer_totals` | 464, 325 | 120, 99 |
| `customer_minutes`, `customer_hours` | 514, 348 | 60, 61 |
| `customer_statuses` | 410, 250 | 102, 92 |
| `customer_carriers` | 450, 277 | 150, 131 |
| `customer_top_charges` | 546, 338 | 136, 134 |
| `customer_latest` | 131, 145 | 69, 71 |
| `recent_top_customers` | 1,058, 1,100 | 532, 321 |
| `shipment` | 42, 44 | 39, 47 |
| The mix | 243, 188 | 107, 86; 98 without the gain of the hash |
| Building file structures, for each row | 0.40, 0.72 | 1.11, 0.50 |

A group's search copies its matches into one small segment, so no operator changed. That copy has no row addresses, and is made before a top-N could
stop early, so DML and a top-N by time still visit single files. Frequent keys do too, so their columns have two copies.

## Wrong guesses

- **The cost for each row was expected to dominate.** Removing its scattered reads gained 7%. Most of the time was dependent cache misses for each of 60 to 100 segments.
- **Building structures for the tail and again for the file was expected to matter.** Indexing tails was about 1% of the harness's samples, and warming files 0.25 µs a row.
- **Resetting the visit count after a scan that built no group** could delay groups indefinitely, when few scans cover eight files.

## Open

- About 25 unflushed chunks are each visited by every scan of a key.
- Summaries were 40% of the executor's time in the realistic mix. Each table-wide one reads every changed row itself, on every node of the group.
- `recent_top_customers` allocates 4 MB a query, a quarter of all allocation.
- In the first 8 s of load, the JIT compilers had 16 to 29% of the node's samples. Thread dumps at 3x and 6x showed no queue of sessions waiting for columns.
