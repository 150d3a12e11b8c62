# The baseline

Commit `bbdabd0` is the baseline: the main job runs from start to finish on it, and later speed work is measured against it.

It already has the local executor, pushed versions, file announcements and flush, because the modules were written against fixed
interfaces and came together at once. The job first completed a few commits earlier, at a small size.

The first full run, two commits before it, at the reference load with a 500,000-row MERGE into 20 million rows, shared its 32 cores with other work at a
load average above 100. All 177,398 answers were right and the reconciliation was exact. The p99 from the start of the MERGE was
8.5 s for ingest and 272 ms for dashboards. On ten separate virtual machines the figures were 2.4 s and 506 ms;
[heap growth](heap-growth.md) has the cause.

## The main job at 2c1e356

Commit `2c1e356` on an idle 32-core AMD EPYC virtual machine with one disk. Each server had cores 0 to 23, Wharf's storage and maintenance included. Each run has a new cluster and seed. In the three tables, every answer was right, no request failed, and every reconciliation was exact. The first run on a new machine [can be slower](heap-growth.md).

```sh
taskset -c 0-23 bin/wharf cluster start --dir /tmp/wharf
WHARF_JAVA_OPTIONS=-Xms4g taskset -c 24-31 bin/wharf bench mixed --profile baseline --dir /tmp/wharf \
    --before-seconds 10 --after-seconds 15 OPTIONS
# For the peer, replace --dir with: --postgres-bin DIR --postgres-cpus 0-23
```

At 1x, three runs each:

- 2 million rows, the two servers alternating: `--rows 2000000 --merge-hot-keys 0 --closed-loop-seconds 6`.
- 100 million rows, with the default 500 hot keys: `--rows 100000000 --merge-alone --closed-loop-seconds 6`. PostgreSQL was not measured at this size.

| | Wharf, 2 million | PostgreSQL 18, 2 million | Wharf, 100 million |
|---|---|---|---|
| Ingest p99 from the start of the MERGE, ms | 21, 18, 17 | 182, 92, 112 | 36, 14, 17 |
| Ingest p99 before the MERGE, ms | 22, 16, 16 | 56, 41, 47 | 18, 24, 17 |
| Ingest p99 while the MERGE runs, ms | 38, 44, 21 | 244, 109, 127 | 24, 17, 17 |
| Dashboard p99 from the start of the MERGE, ms | 4.9, 4.4, 5.3 | 28, 27, 27 | 3.6, 3.2, 3.6 |
| Dashboard p99 before the MERGE, ms | 5.3, 3.7, 4.1 | 23, 21, 22 | 3.7, 3.5, 3.7 |
| Dashboard p99 while the MERGE runs, ms | 5.0, 3.9, 5.4 | 27, 25, 25 | 4.1, 3.7, 3.7 |
| Greatest staleness in the open loop, ms | 24, 9, 7 | 0 | 8, 7, 8 |
| MERGE, s | 0.96, 1.52, 0.98 | 14.3, 13.1, 12.3 | 1.56, 1.36, 2.36 |
| MERGE alone, s | Not measured | Not measured | 0.89, 0.83, 0.78 |
| Burst of 2,000 queries: p99, ms | 146, 115, 105 | 172, 144, 142 | 111, 90, 98 |
| Closed loop: queries/s | 26,000; 26,500; 27,300 | 21,400; 21,300; 20,800 | 31,200; 32,800; 26,800 |
| Closed loop: dashboard p99, ms | 135, 115, 132 | 1,638; 1,376; 1,044 | 131, 159, 136 |
| Closed loop: ingest p99, ms | 24, 35, 67 | 7,111; 7,569; 7,111 | **778**, 97, 53 |
| Other databases: p99 before the MERGE, ms | **1,376; 2,032; 1,245** | 13, 12, 15 | **293**; 38; **1,343** |
| Other databases: p99 after the MERGE, ms | **2,114; 2,146; 2,228** | 15, 14, 14 | **2,114; 2,245; 2,359** |

The two scans compete with PostgreSQL's ingest for its cores, whereas Wharf's run in their own groups. The client's own cores may limit the bursts and the closed loop. Wharf has no cache of whole results.

Wharf at higher loads, one run each: `--rows 2000000 --warmup-seconds 25 --bursts 0 --closed-loop-seconds 0 --multiple N`.

| | 4x | 6x |
|---|---|---|
| Ingest p99 from the start of the MERGE; before it; while it runs, ms | 42; 48; 51 | 75; **205**; 109 |
| Dashboard p99 from the start of the MERGE; before it; while it runs, ms | 5.0; 4.2; 5.1 | 11; 56; 6.9 |
| MERGE, s | 1.39 | 1.44 |
| Other databases: p99 after the MERGE, ms | **2,458** | **1,704** |

| Target | Result |
|---|---|
| Ingest p99 of 10 ms | **Missed** in every run: 14 to 36 ms at 1x |
| p99 during the MERGE within 1.25x of before | **Missed** at 1x by ingest in four runs of six (up to 2.7x), and by dashboards in one (1.3x). Only 67 to 228 commits fall within a MERGE, so their p99 is close to their maximum |
| MERGE within 1.5x of its time alone | **Missed** in all three runs: 1.8x, 1.6x, 3.0x |
| MERGE within 2x of its time alone | **Missed** in one run of three |
| Bursts under 200 ms | Met in all six runs |
| Closed loop under 200 ms | Met by dashboards in all six runs; **missed** by ingest in one |
| 10x load | **Not reached**. The highest load measured is 6x, where ingest exceeded 200 ms before the MERGE |

The rows for the 39 other databases show a stall of the one-core `dev` node that this commit had and the current code avoids. One local run with 100 dashboard connections now has a p99 of 25 ms after the MERGE, against 1,729 ms; see [the journal](isolation.md#a-spinning-collector-thread). The tables were not measured again.

A separate benchmark on the same machine type used the options for 2 million rows, without bursts and the closed loop. The p99s are from the start of the MERGE.

- Wharf at the earlier commit `bbdabd0`, 1x: ingest 216, 85 and 28 ms; dashboards 14.3, 5.1 and 5.5 ms; MERGE 3.8, 2.4 and 2.7 s.
- PostgreSQL at 2x, one run: ingest 5,079 ms, dashboards 25 ms.
- PostgreSQL at 2x with `--scans 0`, one run: ingest 4,424 ms (61 ms before the MERGE), dashboards 23 ms.
- PostgreSQL at 3x with `--scans 0`, one run: ingest 23,593 ms, dashboards 24 ms, and 261 failed requests.

## A long run

`--after-seconds 3600` adds the latency of each five minutes to the report. One run at 1x, from 20 million rows, used a virtual
machine of 8 cores each for ingest, dashboards and the other groups, and three of 2 cores for storage, 3 ms apart. The dashboards
node had `compute.column_cache_mb = 17000`. The client's machine was lost after 58 minutes, so the run has no client latencies, no
checked answers and no reconciliation. These figures are the nodes' own, at commit 1f5db83.

| Minute | 5 | 20 | 35 | 45 |
|---|---|---|---|---|
| Live rows, millions | 34 | 70 | 106 | 130 |
| Files for each million rows | 1.3 | 1.3 | 1.3 | 1.3 |
| File bytes for each live row | 18.1 | 18.6 | 18.8 | 18.9 |
| Live heap of ingest and dashboards, MiB | 268, 796 | 484, 1,064 | 936, 1,400 | 914, 1,298 |
| CPU of the dashboards node | 18% | 19% | 25% | 30% |

A storage node's disk use grew by 33 bytes for each new row. No request was refused. On the nodes, 99.9% of 482,000 writes took
under 50 ms, and 99.3% of 7 million dashboard queries under 10 ms; 132 and 4,456 took over 200 ms. The dashboards' CPU use is not flat.
