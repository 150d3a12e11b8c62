# What the correctness fixes cost

The fixes of the `bug-*.md` files were timed together against b6e398dd, alternately, on a 32-core AMD EPYC virtual machine that ran nothing else. Each run had a new
cluster and seed. No run had a wrong answer or a failed request. No fix was timed alone.

## The main job

The command is that of [the figures at 1x](../docs/benchmarks.md#mixed-figures), with 8 s after the MERGE. The host had other tenants: *CPU wait* is the time for which the
virtual cores waited for it during a run. Each cell lists three runs in order.

| | b6e398dd | e73ac95e | b6e398dd, again | e5b0d63f |
|---|---|---|---|---|
| CPU wait, s | 1, 0, 360 | 0, 70, 359 | 88, 34, 23 | 131, 10, 18 |
| Ingest p50 after the MERGE, ms | 3.7, 4.0, 10 | 5.0, 5.2, 17 | 22, 4.4, 4.5 | 14, 5.1, 11 |
| Ingest p99 during the MERGE, ms | 22, 22, 57 | 14, 22, 152 | 104, 29, 15 | 97, 32, 15 |
| Ingest p99 after the MERGE, ms | 10, 12, 31 | 14, 13, 62 | 95, 11, 14 | 58, 17, 58 |
| Dashboard p99 during the MERGE, ms | 2.2, 1.8, 15 | 2.7, 2.2, 28 | 13, 4.0, 3.0 | 17, 3.3, 2.4 |
| MERGE, s | 1.23, 0.94, 1.57 | 1.22, 1.01, 1.99 | 3.02, 1.14, 1.45 | 2.67, 1.49, 1.07 |
| Burst p99, ms | 108, 71, 116 | 105, 165, 168 | 226, 74, 179 | 135, 61, 305 |
| Closed loop, 1,000 queries/s | 44, 56, 22 | 51, 21, 21 | 26, 51, 23 | 28, 42, 22 |
| Closed loop, ingest p99, ms | 28, 26, 138 | 25, 216, 175 | 136, 37, 46 | 130, 45, 200 |

In the quiet runs, the median ingest commit takes about 1 ms longer. The likely cause is the [confirmation before each `COPY`](bugs/transactions/unconfirmed-snapshot-skips-row.md).
The noise hides any other difference below about a factor of two, and both builds missed 200 ms in some bursts or closed loops.

A later series had a busy host throughout, and 6 s after the MERGE. In its last pair, whose CPU wait is equal, the median commit takes 2.5 ms longer.

| | b6e398dd | 2f1620f0 |
|---|---|---|
| CPU wait, s | 304, 277, 53 | 330, 67, 53 |
| Ingest p50 after the MERGE, ms | 11, 18, 6.4 | 34, 9.4, 8.9 |
| Ingest p99 during the MERGE, ms | 61, 145, 27 | 197, 113, 25 |
| Dashboard p99 during the MERGE, ms | 14, 20, 4.7 | 28, 8.7, 4.1 |
| MERGE, s | 1.90, 1.83, 1.33 | 2.46, 1.35, 1.61 |
| Burst p99, ms | 356, 189, 208 | 163, 112, 123 |
| Closed loop, 1,000 queries/s | 26, 25, 32 | 25, 30, 32 |

With all fixes and a quiet host, the median commit takes 2 ms longer, and the closed loop has a sixth less throughput.

| | b6e398dd | 8c03c84e |
|---|---|---|
| CPU wait, s | 1, 0, 3 | 21, 1, 0 |
| Ingest p50 after the MERGE, ms | 4.2, 4.1, 5.3 | 6.3, 6.1, 5.6 |
| Ingest p99 during the MERGE, ms | 14, 17, 24 | 37, 15, 21 |
| Dashboard p99 during the MERGE, ms | 2.1, 2.1, 2.2 | 2.5, 2.3, 1.8 |
| MERGE, s | 1.06, 0.98, 1.50 | 1.23, 1.10, 1.20 |
| Burst p99, ms | 67, 73, 179 | 86, 125, 121 |
| Closed loop, 1,000 queries/s | 50, 47, 51 | 43, 34, 42 |

## The realistic profile

After the [verification of cached files](bugs/memory-and-overload/silent-cache-damage.md) and the storage mirror: `bench mixed --rows 5000000`, with 20 s of warm-up, 24 cores for the cluster and 8 for the client.

| | b6e398dd | 33c49d14 |
|---|---|---|
| CPU wait, s | 21, 1, 19 | 4, 3, 1 |
| Ingest p50 after the MERGE, ms | 6.9, 4.9, 6.3 | 6.8, 7.0, 7.0 |
| Ingest p99 during the MERGE, ms | 43, 26, 25 | 32, 40, 29 |
| Dashboard p99 during the MERGE, ms | 3.8, 4.0, 4.7 | 4.7, 4.9, 4.3 |
| MERGE, s | 1.91, 1.54, 1.81 | 1.69, 1.79, 1.78 |
| Burst p99, ms | 125, 129, 168 | 91, 73, 89 |
| Closed loop, 1,000 queries/s | 37, 50, 37 | 36, 38, 37 |

Against the release's one quiet run, the median ingest commit takes 2 ms longer, and the closed loop has a quarter less throughput.

## Floods of the owner's group

`bench overload --rows 1000000 --group INGEST --floods COPIES,COMMITS,CONNECTIONS --seconds 10`, on the same cores. One more run of b6e398dd exceeded our time limit. No flood was large enough to be refused.

| p99 of `etl` commits, ms | b6e398dd | 09d711d2 |
|---|---|---|
| 20 large copies | 26, 34 | 54, 26, 22 |
| 1,000 clients of single rows | 11, 8 | 10, 11, 10 |
| 100 clients of new connections | 8, 9 | 12, 10, 14 |

With 500 clients that each repeat a `COPY` of 500 rows for 30 s, on a new cluster with 16 cores, `etl` inserted 50 rows a second. The flood's own p99 stayed below 1 s, and none of it was refused.

| p99 of `etl` commits, ms | b6e398dd | 018c0aa6 |
|---|---|---|
| All 30 s | 95, 76, 65 | 99, 111, 145 |
| The first 5 s | 122, 91, 76 | 143, 159, 348 |

## TPC-H

`bench tpch --scale-factor 3 --repetitions 1`, with `local.pin_cores = false`.

| Total, s | b6e398dd | 1179cbb7 |
|---|---|---|
| 22 TPC-H queries | 2.90, 2.97, 3.13 | 2.92, 3.26, 3.02 |
| The same, with the local executor off | 2.87, 2.90, 2.92 | 2.82, 2.67, 2.70 |
| 13 other queries | 4.19, 4.59, 4.36 | 4.22, 4.23, 4.11 |

Commit 9e321577 took 2.96, 3.58 and 3.71 s for the 22 queries, with a CPU wait of 1, 37 and 99 s. Shortly before, not alternately, b6e398dd took 2.90, 3.13 and 3.00 s.

With DuckDB 2.0.1, 14481438 took 3.00, 3.56 and 3.26 s, alternating with 3.09, 3.17 and 2.86 s of b6e398dd. The 13 other queries took 3.97, 4.07 and 4.36 s, against 4.14, 4.50 and 4.12 s.

Disabling the [join filters](bugs/queries/distinct-on-join-filter.md) costs nothing visible at this size. Larger tables, and selective joins on their sort order, were not measured.

## The fixes after 13aa3cd3

13aa3cd3 and 24bdc51f ran alternately, three times each, on a 32-core AMD EPYC virtual machine that was otherwise idle. Its host had other tenants.
Each run started a new cluster, and ran 1x and then 10x on it, with new seeds. Fixes after 24bdc51f were not timed.

```sh
taskset -c 0-23 bin/wharf cluster start --dir /tmp/wharf
WHARF_JAVA_OPTIONS=-Xms4g taskset -c 24-31 bin/wharf bench mixed --profile baseline --dir /tmp/wharf \
    --rows 2000000 --warmup-seconds 15 --before-seconds 6 --after-seconds 6 --closed-loop-seconds 4
WHARF_JAVA_OPTIONS="-Xms4g -Xmx16g" taskset -c 24-31 bin/wharf bench mixed --profile baseline --dir /tmp/wharf \
    --rows 10000000 --multiple 10 --before-seconds 8 --after-seconds 12 --other-databases 3 --bursts 0 --closed-loop-seconds 0
bin/wharf cluster stop --dir /tmp/wharf
```

No run had a wrong answer or a failed request. No ingest or dashboard request of a measured phase was refused. Both clients repeated a request after 57P01 without counting it.

| At 1x | 13aa3cd3 | 24bdc51f |
|---|---|---|
| CPU wait at both rates, s | 39, 20, 1 | 5, 22, 18 |
| Ingest p50 after the MERGE, ms | 4.5, 4.6, 4.1 | 4.2, 4.1, 5.0 |
| Ingest p99 during the MERGE, ms | 21, 14, 15 | 23, 16, 15 |
| Ingest p99 from the start of the MERGE, ms | 16, 14, 11 | 15, 12, 13 |
| Dashboard p99 during the MERGE, ms | 3.6, 2.4, 2.1 | 2.3, 2.0, 2.1 |
| Dashboard p99 from the start of the MERGE, ms | 2.1, 2.3, 2.0 | 2.3, 2.0, 2.1 |
| Other databases' p99 during the MERGE, ms | 12, 52, 20 | 25, 14, 30 |
| MERGE, s | 0.84, 1.45, 0.88 | 1.48, 1.51, 1.35 |
| Burst p99, ms | 88, 73, 73 | 86, 78, 84 |
| Closed loop, 1,000 queries/s | 47, 52, 50 | 49, 49, 51 |
| Closed loop, ingest p99, ms | 28, 15, 15 | 13, 18, 14 |

| At 10x | 13aa3cd3 | 24bdc51f |
|---|---|---|
| Ingest p99 in the first 10 s of the warm-up, ms | 717, 301, 485 | 442, 360, 594 |
| Ingest p99 before the MERGE, ms | 51, 25, 19 | 26, 20, 23 |
| Ingest p99 during the MERGE, ms | 24, 22, 18 | 18, 20, 19 |
| Ingest p99 from the start of the MERGE, ms | 34, 27, 16 | 20, 20, 20 |
| Dashboard p99 in the first 10 s of the warm-up, ms | 114, 108, 67 | 89, 89, 100 |
| Dashboard p99 before the MERGE, ms | 64, 5.9, 6.5 | 6.5, 7.4, 51 |
| Dashboard p99 during the MERGE, ms | 9.7, 5.8, 4.9 | 4.5, 5.3, 7.0 |
| Dashboard p99 from the start of the MERGE, ms | 8.3, 14, 5.7 | 7.0, 6.2, 7.5 |
| MERGE, s | 1.10, 1.24, 0.80 | 0.78, 0.98, 0.89 |

The latencies show no cost beyond the variation between runs. The MERGE at 1x, which is the cluster's first, may be slower: its median is 1.48 s against 0.88 s,
and it was slower in each pair. But the ranges overlap, and the MERGE at 10x is not slower. The cause was not investigated.

The README's latencies at 1x hold: the medians are 16 ms for ingest, 2.1 ms for dashboards and 25 ms for the other databases, against its 18, 2.9 and 42 ms.
Its MERGE of 1.3 s was not reached in any run of 24bdc51f. Its 12x and its figures of PostgreSQL were not measured again.

## The fixes after e86d9ad0

The same commands, alternating three times between 13aa3cd3 and 38d18950, which has the second sync of storage nodes. Later fixes were not timed. No run had a wrong answer or a failed request.

| At 1x | 13aa3cd3 | 38d18950 |
|---|---|---|
| CPU wait, s | 1.1, 0.6, 1.2 | 0.8, 0.3, 0.7 |
| Ingest p50 after the MERGE, ms | 4.6, 4.3, 4.8 | 4.9, 4.2, 5.1 |
| Ingest p99 during the MERGE, ms | 14, 14, 13 | 13, 16, 15 |
| Dashboard p99 during the MERGE, ms | 2.5, 2.2, 2.5 | 2.9, 2.6, 2.5 |
| Other databases' p99 during the MERGE, ms | 19, 36, 34 | 36, 23, 55 |
| MERGE, s | 0.73, 1.29, 1.06 | **1.05, 1.61, 1.78** |
| Burst p99, ms | 63, 61, 63 | 84, 67, 65 |
| Closed loop, 1,000 queries/s | 46, 49, 44 | 47, 49, 46 |

| At 10x | 13aa3cd3 | 38d18950 |
|---|---|---|
| CPU wait, s | 385, 187, 278 | 85, 32, 4 |
| Ingest p99 from the start of the MERGE, ms | 2,605; 146; 157 | 59, 39, 32 |
| Dashboard p99 from the start of the MERGE, ms | 4,162; 95; 147 | 21, 25, 9.7 |
| MERGE, s | 3.74, 1.66, 3.15 | 2.06, 1.29, 1.32 |

At 1x, the second sync does not show on this disk, whose syncs are fast. The first MERGE is again slower in each pair, by half at the median; the cause was not investigated.

At 10x, the host delayed the runs of 13aa3cd3 far more, so they show no gain, only that the new commit holds that load. Its quietest run had an ingest p99 of 32 ms, where 24bdc51f had 20 ms on another machine, so a cost there is possible.

## The fixes after 6df2cec6

The same commands, alternating three times between 13aa3cd3 and a build with all fixes up to that of [serial values in a catch-up](bugs/transactions/catch-up-reorders-serial-values.md).
Later fixes of foreign keys, subscriptions, views and the benchmark's checker were not timed. No run had a wrong answer or a failed request.

| At 1x | 13aa3cd3 | With the fixes |
|---|---|---|
| CPU wait at both rates, s | 17, 2, 3 | 3, 6, 1 |
| Ingest p50 after the MERGE, ms | 5.9, 4.5, 5.3 | 5.1, 4.3, 4.5 |
| Ingest p99 during the MERGE, ms | 27, 13, 22 | 12, 21, 17 |
| Dashboard p99 during the MERGE, ms | 4.0, 2.4, 4.0 | 2.4, 2.1, 2.3 |
| Other databases' p99 during the MERGE, ms | 27, 29, 13 | 9.5, 11, 27 |
| MERGE, s | 0.85, 1.50, 0.76 | 0.67, 1.66, 1.05 |
| Closed loop, 1,000 queries/s | 42, 46, 44 | 45, 48, 46 |

| At 10x | 13aa3cd3 | With the fixes |
|---|---|---|
| Ingest p50 after the MERGE, ms | 7.2, 5.5, 5.0 | 6.2, 6.4, 5.2 |
| Ingest p99 from the start of the MERGE, ms | 32, 20, 20 | 27, 24, 21 |
| Dashboard p99 from the start of the MERGE, ms | 46, 47, 9.0 | 6.9, 20, 6.3 |
| MERGE, s | 1.56, 0.86, 0.98 | 1.02, 1.07, 0.70 |

All ranges of the writes overlap. The first MERGE varies by a factor of two in both builds, so this series does not confirm that it has become slower.

## The fixes after b697452f

The same commands, alternating three times between 13aa3cd3 and 1a386793. The host was busier than in the previous series. No run had a wrong answer or a failed request.

| At 1x | 13aa3cd3 | 1a386793 |
|---|---|---|
| CPU wait at both rates, s | 168, 55, 245 | 185, 50, 131 |
| Ingest p50 after the MERGE, ms | 7.2, 5.2, 6.2 | 6.2, 7.2, 6.1 |
| Ingest p99 during the MERGE, ms | 45, 14, 28 | 21, 71, 14 |
| Dashboard p99 during the MERGE, ms | 7.4, 2.6, 5.9 | 3.6, 4.4, 3.8 |
| Other databases' p99 during the MERGE, ms | 18, 44, 45 | 12, 17, 46 |
| MERGE, s | 1.12, 1.63, 0.81 | 0.67, 0.77, 0.60 |
| Closed loop, 1,000 queries/s | 46, 43, 38 | 37, 37, 42 |

| At 10x | 13aa3cd3 | 1a386793 |
|---|---|---|
| Ingest p50 after the MERGE, ms | 9.2, 8.6, 16 | 13, 7.7, 9.7 |
| Ingest p99 from the start of the MERGE, ms | 37, 40, 62 | 59, 45, 46 |
| Dashboard p99 from the start of the MERGE, ms | 8.6, 34, 125 | 15, 59, 21 |
| MERGE, s | 1.67, 1.23, 1.73 | 1.29, 1.44, 1.58 |

The ranges of the latencies overlap. The closed loop's median is 13% lower, which the previous series did not show; with this noise, a cost there is possible but not established.
