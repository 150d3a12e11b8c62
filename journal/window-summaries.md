# Windows whose cost does not grow with their rows

[The cost of keeping summaries current](summary-update-costs.md) continues this entry.

## Problem

Summaries were kept for zones of consecutive rows, and served a window only where a zone's bounds lay inside it. One late row in
1,000, or updates that keep their timestamps, put an old value into nearly every zone. Then
`created_at > now() - interval '15 minutes' GROUP BY status` scanned its 45 million rows on every run: 410 ms alone. At 200
queries/s, under one a second completed, after 17 s.

## Options

A microbenchmark with hand-written loops on plain arrays came first: 60 million row versions, a window of 45 million, 20% updates,
0.1% late rows, 72 segments and 8 groups. Times are in ms on one core of a busy machine; runs differed by up to 3.5x.

| Design | Query | 972 segments | 10,000 groups | Random window length | ns for each ingested row | MB for 8; 10,000 groups |
|---|---|---|---|---|---|---|
| Scan | 169 | | | | 0 | 0 |
| Value buckets in each segment | 0.84 | 15.5 | 65 | 1.1 | 211 | 8; 164 |
| Sorted segments | 0.15 | 4.2 | 17 | 0.35 | 123 | 8; 164 |
| A tree of aligned buckets for the table | 0.05 | 0.73 | 2.1 | 0.18 | 155 | 8; 160 |
| One running total for the table | 0.05 | 0.78 | 0.52 | 103 | 23 | under 0.001; 0.16 |

Only a mixture of the last two was built. The table has buckets, but their boundaries are where queries' windows begin and end. A
sliding window moves its boundary, so it has one bucket, which is a running total. Other windows add boundaries, up to 256. The
aligned tree would be faster for random windows. It lost on memory, because each hot customer and each `count(DISTINCT)` would
need its own tree, and on the cost of copying a path for every scattered update. That was reasoned from the table, not measured in Wharf.

## Design

- **Versions are immutable.** A query derives its snapshot's version from the closest one and publishes it. The same code serves
  newer, older and uncommitted snapshots. Small updates take no lock. Versions share their hash table of keys, so a copy clones only arrays.
- **The difference is by content.** Segments match by object key or buffer, and the rest by row id. So a compaction yields no rows.
  And a bulk write needs no special delta: at its announcement the node derives a version for the predicted snapshot, which is then
  the closest one to the real snapshot.
- **Everything subtracts.** Floats are summed in 2,144-bit fixed point. A plain `numeric` counts its values by scale, to display the
  right one. `min` and `max` keep 32 values, and a top-N keeps 2N + 64 rows. A bucket whose spare values run out, as they constantly
  do for `min(created_at)`, is recomputed as 16 buckets.
- **Dimensions** are compared on the columns that the query reads. Few rows join a changed key of a large dimension, and they are
  subtracted and added again. A small dimension has few keys, so the summary groups by them and joins afterwards. The same
  split turns `attributes ->> 'dock' = $1` into a grouping key.
- **Queries pay for scans.** Each run earns the cost that it had, or would have had, without the summary, and a large scan spends it. This
  keeps `ORDER BY created_at DESC LIMIT 20`, which zone maps answer, from summarizing a whole table at once.
- **A sweep advances idle versions**, because each retains a snapshot and its unflushed rows.

## Measurements

One 8-core virtual machine; the dashboard node had 4 cores, and the other nodes shared the rest. The client used pgjdbc, open
loop, on any core. The table started with 45 million rows in the window and received 40,000 rows/s by COPY, 0.1% of them up to a day late,
and 2,000 upserts/s over all history. Two dimensions each had 2 updates/s. These are single runs, not alternated.

| `GROUP BY status`, ms | Queries/s | p50 | p99 | Maximum |
|---|---|---|---|---|
| Zone summaries, with a 500,000-row MERGE, on unpinned cores | 200 offered, under 1 completed | 16,901 | 17,822 | 17,822 |
| Table summaries, with the MERGE | 1,000 | 1.73 | 9.6 | 255 |
| And rows read ahead of the bound, without the MERGE | 2,000 | 0.36 | 4.4 | 228 |
| Final, with the MERGE, two runs | 2,000 | 0.47; 0.53 | 5.6; 6.6 | 193; 225 |
| Final, 200 always-busy clients | 32,440 | 5.5 | 17.7 | 389 |
| Final, ingest saturated at about 150,000 rows/s, two runs | 2,000 | 0.47; 1.03 | 137; 31 | 392; 311 |

`count(*)` of a 20-row table ran beside the second run of each pair. Its p50 was 0.68 and 1.15 ms and its maximum 241 and 287 ms, so those
stalls affect the whole node. Their cause was not found. The machine could not ingest 1 million rows/s.

The first twelve of these shapes ran together at 50 queries/s each, and the last three alone at 100. For all but the last, a
result was compared with the general executor's on one snapshot, and matched.

| Shape, ms | p50 | p99 |
|---|---|---|
| `GROUP BY status` | 1.1 | 8.4 |
| By minute | 1.0 | 5.0 |
| `min` and `max` by status | 1.9 | 8.1 |
| `min(created_at)` | 1.5 | 9.8 |
| Top 10 rows | 1.3 | 7.3 |
| Top 10 of 10,000 groups | 2.3 | 6.6 |
| `count(DISTINCT)`, 80,000 pairs | 2.3 | 8.8 |
| One of 50 customers, as a literal | 2.8 | 9.1 |
| `FILTER`, no window | 0.8 | 6.1 |
| Join; an unread column changes | 1.3 | 7.7 |
| Join; a read column of 20 rows changes | 1.0 | 6.0 |
| Join; a read column of 10,000 rows changes | 1.3 | 11.9 |
| A random window length for each query | 6.4 | 17.5 |
| Plain `numeric` sum and float average | 1.4 | 4.9 |
| One of 50 values of a jsonb field | 1.4 | 5.7 |

A first build on warm columns took 0.3 to 2.2 s.

The realistic profile of `bench mixed`, with the whole cluster and the client on that machine, overloaded it: the p99 of both ingest and
dashboards exceeded 50 s. None of its 136,264 checked answers was wrong. In a second run the dashboard node used 1.9 cores. Queries spent 35% of
that on summaries, and 22% on row differences alone. Each summary of a hot customer computes and filters the same difference again; sharing
that work was not tried.

## Which queries get a summary

At first, any query that had twice read 1,024 rows did. That was wrong in two ways:

- In the baseline profile at 12x, summaries of windows with 600 to 6,000 rows took 29% of the dashboard node's CPU time. Zone summaries had taken 7%.
- In the realistic profile, the 100th busiest customer has about 7,000 rows and one query of a shape in 10 s. The table gains 500,000 rows in that time.

A summary is now built only if the mean scan costs twice as much as an update: 8,192 rows, plus the mean difference between two
queries. The constant is an estimate, and no other value was measured. Every 256th run of a small query scans, so that an outlier does not
keep a summary alive. Separately, a top-N of groups now sorts by unscaled 64-bit sums, and no longer creates a `BigDecimal` for each group.

The default `bench mixed` ran on four 8-core virtual machines: dashboards; ingest and three storage nodes; the other groups; the client.
Their network tunnels use their own cores, and a profiler was attached. The runs were not alternated. No answer was wrong, and each MERGE committed at its first attempt.

| | Before, two runs | After both changes, one run |
|---|---|---|
| Dashboard p99 from the start of the MERGE, ms | 11.4; 13.0 | 10.3 |
| Ingest p99, ms | 31; 36 | 30 |
| `recent_top_customers` p50, ms | 10.0; 10.4 | 5.7 |
| Its p99, ms | 28; 49 | **198** |
| Bursts: p99, ms | Not run; 266 | 201 |
| Closed loop: queries/s | Not run; 14,485 | 22,574 |
| Closed loop: p99, ms | Not run; 262 | 143 |
| Cores of the dashboard node in the open loop | 1.8 to 2.2 | 1.5 to 1.9 |
| Of those, row differences | 0.37 to 0.51 | 0.23 to 0.27 |
| Direct scans of aggregates | 0.11 to 0.17 | 0.25 to 0.41 |
| Sorting | 0.06 to 0.10 | 0.02 to 0.03 |

The p99 of 198 ms comes from waits of up to 422 ms after the MERGE, whose cause was not found.

With `--rows 100000000`, the default warm-up **misses 200 ms**. Profiles show the owner and the dashboard node still loading columns
during the measurement. One run each, after both changes; no answer was wrong:

| p99, ms | Warm-up of 20 s | 75 s |
|---|---|---|
| Ingest before the MERGE; from its start | **14,352; 4,817** | 39; 35 |
| Dashboards before the MERGE; from its start | **6,357**; 16 | 13; 13 |

Of ingest, only the upserts, which reach the whole history, took seconds from the start of the MERGE. What they waited for was not measured.

## Wrong guesses

- **Finding the rows that leave was expected to be free.** About 50 rows leave between two queries, but the search visits a range index in
  every file and scans the unindexed tails: 70% of the node's time. Reading about 8,000 rows ahead, and maintaining them by the same
  differences, removed that.
- **A long scan must not publish its own snapshot.** With 13 shapes starting together, p50 stayed at seconds. A version that was
  seconds old replaced the newer ones, and a fifth of the time went to differences. Queries that had waited
  looked like old transactions, so their scans were not shared. And all queries that started together fell back to the general
  executor, whose queue they filled. The three were fixed together, so there is no figure for each.
- **It is still slow when many shapes start on a cold node.** After those fixes, and before the scan kernels were rewritten, five of twelve
  shapes had not answered after 75 s, and other queries were refused meanwhile. Builds have no lower priority than queries.

## Tests

`SummaryHistoryTest` compares 34 query forms with the general executor under seeded random writes, flushes, bulk commits and
dimension changes, on current, old and uncommitted snapshots. `SummaryCacheTest` checks how many rows each kind of change reads.
`SummaryEvictionTest` exceeds the cache's capacity and one summary's size limit.
