# The runs of projections

## The problem

A projection answers sums, counts, extremes and last rows for any window of one key, or of the whole table. Its runs hold signed entries without row ids.
The first design had totals at fixed levels (minute, hour, day), a `resolution` option, 16 KiB leaves and the day as the outermost key. On paper it fetched about 650 KB for
a customer's aggregate. The targets were under 100 KB and about 1 ms of CPU, the same for a month as for a day, about 20 stored bytes a row for two projections, and merges at 250,000 rows/s.

## The design

[docs/internals/formats.md](../docs/internals/formats.md#projection-run) has the format.

- A run is sorted by prefix and time, in leaves of 3 KB. It is not partitioned by day.
- A **cell** has the totals of one series in one aligned time bucket. The writer computes cells from the entries, and stores one only if it has at least 8 entries for each group.
  So a small customer has none, and the whole table has a dozen levels. Any subset of the cells gives the same answers, because they cover ranges of ordinals and a reader adds the uncovered entries.
- A **span** has the totals of 4, 16, 64 or more adjacent parts of one series.
- A run in memory has the same format, so there is one reader.
- A merge step moves the first entries of its inputs to its output. Every intermediate state is a valid set of runs.

## Options

Those marked "on paper" were not built. The overhead of cells, the edges and the leaves were measured on the (time) projection below, with 36 million rows in an hour.

| Subject | Option | Result |
|---|---|---|
| Totals | Fixed levels, each a sorted table (on paper) | About 10 ranges in each run. 500 groups read 120 KB for each range of 30 buckets. Users must choose a resolution |
| | Cumulative totals at checkpoints (on paper) | 2 pages for each bound and run, instead of about 5. But extremes need a second structure, a chart reads a page for each bound, and sums would couple the parts that tasks write independently |
| | Totals of each child in inner nodes (on paper) | Children do not align with days, and 500 groups make a node of 250 KB |
| | **Cells of aligned buckets, where they pay** | The tables below. For three groupings they add 2.1 bytes to 7.5 |
| Edges | Always add the entries inside the window | 126 KB and 46 missed pages for 500 groups, 58 KB for 280 |
| | **Take a cell that lies mostly inside, and subtract the rest** | 75 KB and 27 pages; 41 KB. No change for 7 groups. Extremes cannot use it |
| Leaves | 2,560 bytes, cells above 192 entries | 15 KB and 7.2 missed pages for a sum; 75 KB and 27 pages for 500 groups |
| | 5,120 bytes, cells above 384 entries | 21 KB and 5.8 pages; 98 KB and 20 pages. A missed page costs about 20 us, so the default lies between: 3,072 and 256 |
| Retention | The day as the outermost key (on paper) | A customer's window reads each day's partition, or a second sort order |
| | **A time floor, applied by readers and merges** | The largest run is rewritten anyway when it has grown by half, or when 30% have expired |
| Many parts | Cache sums of parts in each node (on paper) | A new node reads two pages of each part, which grows with the table's age |
| | **Spans** | One small object for each merge step. A window over more than 40 parts reads fewer than 32 pages from an empty cache |
| Cancelled extremes | Keep the taken cells, and expand them (on paper) | After a `DELETE` of a range, all its cells have cancelled extremes, and are expanded to their leaves |
| | **Split the window by time, and read totals again** | Buckets without rows drop out. A maximum by status costs 1.1 to 3.6 times a sum by status, and up to 4 ms at p99 |
| All rows of a series | Merge all columns | 7.1 ms for 860 KB of leaves |
| | **Merge only the key and the requested columns** | 3.3 ms, in a later run. A key with over 2,048 entries falls back to all columns |
| Top-N among all customers, 108 million rows | All prefixes of (customer, time) | 710 MB in 234,000 pages, 1.0 s. Random bounds need two leaves of each customer in each run, which totals for each part would not avoid |
| | **A grouping by customer in the (time) projection** | 27 MB in 6,900 pages, 0.13 s. It adds 2 to 3 bytes a row, and about 0.2 us to each merge of an entry |

### The merge policy

A run is merged with all smaller ones once it is at most R times as large as they are together. Simulated with the real policy, a refresh every 10 s, and no cancellations.
A cell has the average number of runs, and the writes of each entry.

| R | A day at 50,000 rows/s | 30 days at 50,000 rows/s | 90 days at 50 rows/s |
|---|---|---|---|
| 1 | 6.4; 7.9 | 9.0; 9.5 | 9.2; 11.4 |
| **2** | 4.6; 12.1 | 6.3; 16.0 | 6.6; 18.2 |
| 4 | 3.8; 15.3 | 5.1; 20.7 | 5.4; 23.8 |
| 8 | 3.2; 22.2 | 4.2; 31.5 | 4.4; 37.0 |

Queries were far below their budget and merges were not, so R fell from 4 to 2. At 0.33 us an entry, two projections at 250,000 rows/s need about 2 to 3.5 cores and write about 70 to 110 MB/s before replication. That is computed, not run.

## Measurements

```sh
mvn -q -pl table -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt
java --enable-native-access=ALL-UNNAMED -Xmx10g -XX:+UseParallelGC \
    -cp "table/target/test-classes:table/target/classes:$(cat table/target/classpath.txt)" \
    io.wharf.table.projection.run.RunBenchmark /tmp/runs customer 4320000000 24 50   # or: time 250000000 2160 1
```

One run each, on 4 cores of an AMD EPYC with a load average of 20 to 90, so CPU times vary by about 30%. They exclude the store's 200 us for a round trip and 20 us for a missed page.
The caches hold 5% of the projection. Customers follow Zipf's distribution, 1% of the rows are late, and each run updates 30% as many old rows as it adds.
Window lengths are log-uniform from two minutes, and half of them end now. The benchmark does not check answers; `RunPropertyTest` does.

**(customer, time)**, 8 columns, totals by status and by carrier. 4.3 billion rows in a day, of which every 50th customer is generated; 5 stored runs.

| Query | CPU us (p99) | Pages; missed | Fetched KB (p99) | Round trips | KB from an empty cache |
|---|---|---|---|---|---|
| Sum | 90 (231) | 12; 5.1 | 14 (42) | 1.5 | 49 |
| Sum, 48 minutes | 90 (222) | 11; 4.2 | 12 (32) | 1.2 | 51 |
| Sum, 16 hours | 131 (282) | 17; 6.1 | 16 (41) | 1.5 | 62 |
| Sum by status | 158 (415) | 12; 5.8 | 14 (36) | 1.6 | 51 |
| Maximum by status | 180 (963) | 14; 5.8 | 15 (53) | 1.6 | 54 |
| Chart of up to 90 buckets | 112 (363) | 14; 6.3 | 18 (84) | 1.5 | 56 |
| Last 20 rows | 53 (114) | 5; 1.8 | 5 (16) | 1.2 | 35 |
| All rows | 3,254 (132,000) | 315; 279 | 854 (38,000) | 3.4 | |

**(time)**, 6 columns, totals by status, by carrier and status (280 groups), and by destination (500). 250 million rows in 90 days; 7 stored runs.

| Query | CPU us (p99) | Pages; missed | Fetched KB (p99) | Round trips | KB from an empty cache |
|---|---|---|---|---|---|
| Sum | 122 (329) | 25; 7.3 | 17 (48) | 1.4 | 81 |
| Sum, 3 days | 176 (375) | 32; 5.0 | 12 (43) | 0.9 | 100 |
| Sum, 60 days | 246 (564) | 54; 4.1 | 11 (39) | 0.9 | 142 |
| Maximum by status | 358 (2,435) | 33; 6.1 | 16 (64) | 1.5 | 107 |
| Sum by carrier | 544 (1,448) | 60; 20 | 61 (200) | 1.4 | 207 |
| Sum by destination | 780 (1,805) | 72; 21 | 69 (223) | 1.4 | 272 |
| Chart | 259 (890) | 36; 8.4 | 20 (98) | 1.4 | 113 |
| Chart by carrier | 1,407 (5,241) | 159; 43 | 131 (1,207) | 1.4 | 540 |
| Last 20 rows | 59 (156) | 6; 1.4 | 4 (15) | 0.8 | 34 |

An empty cache takes about 4 round trips for each of these. With 180 million rows in one hour and 7 pending runs, a sum by destination took 1.1 ms and 96 KB.

| | (customer, time) | (time) |
|---|---|---|
| Stored bytes an entry, at 50,000 rows/s | 12.2 | 8.9 |
| The same, over 90 days (100 and 250 million rows) | 15.1 | 9.8 |
| Process CPU of a merge, with checksums, files and the collector | 0.32 to 0.45 us an entry | 0.32 to 0.35 us |
| Descriptor | 190 bytes a part | 200 bytes a part, with spans |

## What went wrong

- **A merge took 0.6 us an entry, where the study's prototype took 0.06.** The prototype had integers and no totals. Hashing short strings as two words, choosing bit widths from a sample, and
  not computing the totals of buckets that cannot get any took (time) from 0.54 to 0.34 us together; they were not timed apart, and (customer, time) stayed at 0.52 in that noisy pair of runs. The profile is now flat: totals 43%, decoding and sorting 36%, encoding 16%.
  Larger hash tables gained nothing measurable.
- **A load of a billion rows left about 130 runs in each projection, unmerged after 6 minutes,** and queries then fetched 160 to 490 KB. The policy started a merge whenever runs arrived, and took at most 64,
  so it rewrote entries several times. A merge of 140 runs in memory costs only 1.2 to 1.4 times one of 3. Now a large merge waits for the running ones and takes up to 256 runs, whose pages it reads concurrently.
- **Commits whose rows have one timestamp** were sorted by a generic comparison, and got totals. Integer ranks, and no totals below 2,048 entries, took such a run from about 0.52 to 0.32 us a row.
- Counting every run as at least 16,384 entries made a slow table write each entry 600 times. The floor is now 1,024.

## What remains

- Stored bytes are 21 to 25 a row, not 20. Microsecond times, ids and random charges are near their entropy.
- Cells of hundreds of groups dominate company-wide queries. A page has all groups and all measures.
- A chart of local days, for a customer without hourly cells, reads a leaf for each bound.
- If a `DELETE` removes the extreme values throughout a window, extremes merge all of its entries until the runs are merged.
- Descriptors grow by a part for each 16 million entries, and are in the heap: about 25 MB when encoded for 2 trillion rows.
- Extremes of text and floats, and sums of numerics above 18 digits or without a scale, use boxed values.
