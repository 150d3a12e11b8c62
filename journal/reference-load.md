# The reference load, and checking its answers on billions of rows

## The problem

The reference user writes 4.3 billion rows a day. No profile of `bench mixed` asked for more than 15 minutes of them, and no update changed a column that a dashboard
read. So the benchmark passed while [six hours by status failed](full-size-before-projections.md) at 100 queries a second. The checker was the reason: it
kept an index of the last 500 s of rows, its positions were `int`, and tracking codes repeated after 1,000,000,007 rows.

## The expected totals of a window

| Option | Cost | Why not |
|---|---|---|
| A history that repeats a block of 4 million rows, with prefix sums of the block | Microseconds an answer, during the run | The smallest customer has 9 rows in a block. Its entries in a sorted copy would repeat, and compress as no real data does |
| The same, with noise that cancels within each group | The same | The noise must cancel within each customer, status and carrier at once, which small customers cannot do |
| Prefix tables by customer and time, with regenerated edges | 100,000 customers times 12 groups for each block | An edge needs all rows of its block, and small blocks do not fit the heap |
| **Record the answers, and sweep all rows once after the run** | About 0.3 us a row | Chosen. The first three were estimated, not built |

Rows are independent hashes of their index, so nothing about them is regular. `WindowSweep` generates them in the order of time and keeps running sums for each customer, carrier and
group that some window needs. A calendar bucket gets the difference of those sums between its two bounds. The cost is that of the rows plus the bounds, whatever the windows' lengths, and each core takes a range of time.

| Shape | How it follows from sums |
|---|---|
| Maximum | The maxima between consecutive bounds of one customer, on a monotonic stack |
| Median; distinct count | A sum for each weight in grams, or for each destination |
| Top-N | All groups' sums. Ties may come in any order |
| Last 20 rows | Not computed but verified: each returned row is right, and the window has exactly as many rows after the last of them as the answer has |

Late rows keep their index in the order of time, and a bijection gives their position in the order of arrival, from which the key follows.

CPU time a row, for 420,000 windows over 400 million rows on 4 cores of an overloaded machine:

| Version | ns |
|---|---|
| Generating the rows alone | 27 |
| An array for each customer and grouping, and a stack entry for each row | 627 |
| One array for each grouping, and a stack entry for each bound | 344 |
| The same, buffering 128 rows so that cache misses overlap | 335; removed again |

So a day takes about three minutes on 8 cores. Huge pages with the parallel collector took 289 instead of 439 ns on 100 million rows.

## The run's own writes

The same sweep runs over the MERGE, and over the ingest commits in the order of their acknowledgements. An answer needs a prefix of those. Each prefix is a union of the
ranges of a Fenwick tree, so each change is swept a logarithmic number of times. The commits around the prefix's end go to the existing `SnapshotSearch`, which finds the set that has the answer's linear
fingerprint. The averages, maxima, order and omitted groups are then compared in that snapshot.

That needs commits whose changes do not depend on their serial order, which the client cannot see. Two concurrent changes of one row's status would. So:

- One row in eight has a fixed status. Upserts and the MERGE only add to its charge, at any concurrency. The hot keys are such rows.
- Any other row is reserved for one upsert at a time, and no upsert touches it if the MERGE does.

An upsert with an unknown outcome keeps its reservations. After the run, the `scan_count` of one of its rows tells whether it committed.

## The proof of the checker

`ResponseCheckerTest` takes PostgreSQL's answers of all 27 shapes between known commits, and requires that all pass. It then plants errors, and requires that none passes: each column of each answer
off by one or NULL, missing and repeated rows, a reversed order, a wrong scale, a top-N that skips its first row, a snapshot that is 5.1 s stale, one from the future, one that skips
commits, and one that lacks a row of a commit.

## The first runs

On a billion rows with 31 machines, the client checked 41,000 answers in 57 s on 8 cores, and none was wrong. The reconciliation then took three more minutes, so its scan now runs beside the check, with two sums instead of 13.
That run began with 1,037 unmerged runs in one index, so the benchmark now waits for the merges, and reports the wait.

On a local cluster with caches of 40 MB together, one run each, at a twentieth to a third of the rates. No answer was wrong, also in a run whose ingest node was killed.

| | Quarter, 10 million rows | Day, 12 million, 80% updates | Day, 3 million, random keys |
|---|---|---|---|
| Stored bytes a row | 81 | 78 | 121 |
| Fetched for a customer's totals, KB | 5.6 | 12 | 8.4 |
| For a carrier's | 66 | 44 | 26 |
| For the top customers | 90,000 | 110,000 | 1,100 |

The projection by time had no totals by carrier alone in the first run, and none by customer in the first two. The latter add about 3 bytes a row to the quarter.

## What it does not cover

- No write changes a weight, and only `--delete-percent` deletes rows. The expired rows have totals of their own, which a snapshot before that `DELETE` adds, since a maximum cannot be subtracted. No upsert races with it on a row.
- Two writers never race on one row's status.
- An empty answer has no `now()`, so its window's start is known only to a second.
- Among more than 30 concurrent commits, the search is incomplete, and reports an answer that it cannot explain as wrong.
- Calendar buckets are in UTC. There are no minima.
- `wide` and `statements` still use the earlier model, so only the profiles `realistic` and `large` were deleted, not their checker.

## The last figures of the deleted profiles

`--profile large --rows 40000000`, with caches of 40 and 56 MB, had a p99 of 248 ms for ingest and 236 ms for dashboards at commit `2d30b73d`.

**The realistic profile at 1x**, with `--rows 100000000`. Ingest, dashboards, the other groups and the client had an 8-core virtual machine each, and each storage node had one of 2 cores. The default file cache was 3 GB. Single runs, the first at commit `830e9cfb` and the others at `9310c822`.

| | Increasing keys | `--uuid-keys` | `--uuid-keys`, `compute.cache_mb = 10000` |
|---|---|---|---|
| Ingest p99 from the start of the MERGE, ms | 29 | **94,896** | **31,195** |
| Dashboard p99 from the start of the MERGE, ms | 8.5 | 130 | **1,589** |
| Ingest p99 before the MERGE, ms | **7,176** | **102,236** | **44,040** |
| Dashboard p99 before the MERGE, ms | 10 | **7,307** | **15,270** |
| Burst p99, ms | 180 | **557** | **713** |
| Closed loop: dashboard p99; ingest p99, ms | 160; 26 | **8,454; 27,918** | **262**; 28 |
| MERGE, s | 5.4 | 40 | 10 |
| Failed requests | 0 | **8,529** | 0 |
| From the start of the warm-up until ingest holds 200 ms, s | 30 | **Never** | 72 |

The caches are still loading after the default warm-up of 20 s. With uuid keys, a quarter of an ingest node's heap must hold the [filters](../docs/guides/indexes.md#the-primary-key) of the key.

**One hour** of the realistic profile at 1x, on the same machines, from 10 million rows, at commit `d60568d`: ingest had a p99 of 38 ms in the first half and 33 in the second, and the dashboards 10 and 11. After the warm-up, no 10 s window exceeded 200 ms. All 7.8 million answers were right. The ingest node's CPU and memory were flat, and each storage node grew by about 75 MB a minute. **The dashboards node's CPU rose** from 1.4 to 2.0 cores, and its memory from 4.6 to 5.5 GB. The slowest scans took 100 s.
