# Busy dashboards, sliding windows and cold nodes

## The closed loop

On 4.3 billion rows of which 3 billion had just been deleted, 2,000 busy dashboards on three nodes of 8 cores got 14,200 answers a second. The median was 122 ms, the p99 492 ms, and 4% were refused at least once.
The mean follows from the rate, so the tail had other causes. They were found in thread dumps and by reading.

| Finding | Cause | Change |
|---|---|---|
| Over 400 of a node's 667 sessions in `ReadAdmission.startRead` | It was `synchronized`. A virtual thread that gets a monitor must first wait for a core, so the monitor passed on once in each queue delay | Counters, and a sample of the backlog only if its lock is free |
| Up to 900 sessions in `PendingRuns.awaitRun` | The same, with a lock | A future, which wakes all at once |
| Refusals throughout | An overload starts at 200 ms and ends below 100. A closed loop with a delay between the two never leaves it, since each refused client returns | The target rises to 180 ms while under a tenth are refused |
| 10% of the CPU listing the uncovered segments of a B-tree | Half of it for queries that the index does not narrow | It is listed on first use |

**Wrong guess: the reader's decoding is the cost.** Dictionaries are no longer expanded, leaves decode only their selected rows, cached pages are not copied, and a condition on a group is applied before totals are added.
Those methods had about a fifth of the samples with 122 runs. With 4 runs of 18 million rows and no writes, the node's CPU for a query did not change beyond the noise:
499 and 404 us for a carrier's totals, 338 and 316 for the company's, and 1,155 and 1,130 for 500 destinations. The profile is flat: socket writes 9%, and no method above 4%.

A local cluster on 4 shared cores, with a quarter of 10 million rows, caches of 40 MB and 5,000 rows/s of ingest, then gave 200 busy connections 5,573 answers a second: 32 ms at the median, 96 at p99, and no refusal.
None of 353,860 answers was wrong. Sessions used 0.3 ms for a customer, 0.4 to 0.7 for a carrier or the company, and 0.9 for 500 groups.

## Sliding windows

| Option | Decision |
|---|---|
| A summary that starts from totals, and follows the table's row differences | Not built. Its edges need the table's columns, which are not cached, and it would work on every commit |
| Cache totals of aligned buckets | Not built. Stored cells are that already; a window needs about 20 of 100,000 groups each |
| One net result for each window | Not built. A merge replaces runs, whose share could then not be subtracted |
| **Totals for each stored run and window** | Chosen. Runs are immutable, so nothing is invalidated, and any snapshot can use them |

The node's CPU for a query, on 18 million rows, with a window of 270 s whose bounds move by up to 1 s. Single runs of 3 s on a busy machine, without writes.

| | Before, ms | After |
|---|---|---|
| Top 10 of 100,000 customers | 193 | 38 |
| Median of the largest customer | 14 | 1.7 |
| Its distinct destinations | 12 | 0.4 |

Half of the 38 ms adds each run's totals to the result, and a third aggregates and sorts the groups. In 33 rounds beside updates and deletes on 10 million rows, such answers equalled a scan of their snapshot. Windows with random lengths, as in `bench mixed`, gain nothing: 18 and 24 ms, 10.5 and 8.6, 8.0 and 6.3.

## A cold node

The warm-up had no table with an index, so a new node interpreted the whole reader. With one, the first 10 s of a restarted node on 4.3 billion rows had a p99 of 185 ms. There is no such run without it.

A node skips the warm-up when it would prolong an outage. Its first customer query then took 386 and 316 ms, and its second 30. It now first runs three queries on each projection that its group has used.
That took the first query to 34 and 41 ms, and the start took 0.8 and 1.1 s longer. These are alternating runs on 18 million rows. The queries are derived from the definitions, since users' statements are not stored.

## Summaries

A first build ran on its query's thread, so a `statement_timeout` discarded it every time. It now runs in the background. The run that starts it waits, because one analyst who repeats a query must get an answer.
Others wait only during its first 5 s, so a short build refuses nobody.

## What remains

- Without the warm-up, a new JVM under 670 queries a second had a p99 of 1.6 to 2 s in its first 10 s, on 4 cores that a whole starting cluster shared.
- Heavy queries with new bounds took up to 3.6 s on 4.3 billion rows, far above twice their limit. Each runs on one thread.
- Charts, extremes and sums of plain numerics do not slide. A run that is being merged changes at each step, and is read again.
- A summary cannot be built from columns that exceed the cache. A build whose statement has ended holds no pin, so it can fail with 72000.
- Pages have no disk tier, and the runs of pending rows count only as untracked memory.
