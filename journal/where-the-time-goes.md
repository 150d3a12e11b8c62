# Where the time of the main job goes at full size

## Method

The job of [40 databases and 200 GB](../docs/operations/scaling.md#40-databases-and-200-gb), with the server of commit `e86d9ad0`: 2.1 billion rows, 50,000 ingested rows/s, 2,000 dashboard
connections, two scans, and a `MERGE` of 500,000 rows into 1.5 billion. It ran on 23 AMD EPYC virtual machines: 12 storage nodes of 2 cores, and 8 cores for each of 10 compute machines (`ingest` 2, `etl` 2,
`dashboards` 2, `science` 3, `dev` with `maintenance` 1) and the client. All ten loaded. Their network tunnels use the machines' own cores, and speeds vary between machines and runs.

Each machine sampled `/proc/stat`, `/proc/net/dev`, `/proc/diskstats` and its node's `/metrics` twice a second, and the `etl` nodes took a thread dump every 4 s. A round trip took about 2 ms, and a synced write of 64 KiB
0.3 to 1.2 ms. One `etl` machine received 575 MB/s from plain sockets on the idle storage machines (one measurement).

There were two runs. The table has the second; the first is [below](#a-slow-machine). Every answer of both was right, and all databases reconciled exactly.

## The table

Shares are of the machines' cores up to the 90% mark. "Kernel" is mostly sending and receiving, and "steal" is time that the host gave to others. Disk time overlaps the rest.

| Phase | Took | Limit, and how it is counted | Half, 90%, last | Up to 90% | Why the last were last |
|---|---|---|---|---|---|
| Load, 10 machines | 95 s | 25 s: 144 GB of replicas over 10 links of 575 MB/s. The CPU time that was used would need 50 s on all 80 cores | 79, 87, 95 s | 41% user code, the generation of rows included; 17% kernel; 4% steal; 38% idle. Disks busy 5%. The storage machines were 58% busy, three quarters of that in the kernel, and lost 10% to steal. What the idle cores waited for was not sampled | A slower machine: 17% steal, against 1 to 8% |
| `MERGE`, 2 machines | 46.7 s | 22 s: the table's 25 GB of files once, over 2 links. Each page of 20,480 rows has about 7 changed ones | 43, 46, 46 s; the commit took the rest | 30% user code; 30% kernel; 9% steal; 3% waiting for disk; 28% idle. Each machine received 385 MB/s, and wrote 350 MB/s to its cache, whose disk was 52% busy. The most frequent waits in the dumps are for storage reads | More work at the end: one part ran alone on its node from 40 s to 46 s |

| Request, during the `MERGE` | Median | p99 | Limit | The machines | The slowest |
|---|---|---|---|---|---|
| Ingest commit | 13 ms | 51 ms | About 5 ms: two round trips and a synced write | The owner was 92% idle. The storage machines were 44% busy with other groups' reads | Upserts (62 ms). The p99 was 35 ms before the `MERGE`, and 50 ms after it |
| Dashboard query | 2.1 ms | 35 ms | About 2 ms: one round trip | 22% user code; 18% kernel; 53% idle. Disks busy 40% | Lookups in the whole history, which miss the caches: 10 keys take 19 ms, and 70 ms at p99. A hot key takes 1.6 and 7.8 ms |
| Scan of the table | 11 s | 26 s (of 8) | Not counted | `science`: 58% user code; 18% kernel; 10% steal. `dev`: 44% and 33%, and it received 388 MB/s | Not recorded by machine |

The `MERGE` is at 2.1 times its limit. It fetched 32 GB for 8 MB of source rows, so the bytes are the obstacle, not the tail: the limit itself falls only if it reads fewer columns or smaller pages.
The load is at 3.8 times its limit, with a tail of 9%.

## A slow machine

In the first run, the host took 57 to 60% of the owner's core time. The `MERGE` took 61 s. Ingest had a median of 95 ms and a p99 of 1,028 ms during it, and 350 ms before it, although the other `ingest` machine was 93% idle.
That machine's load took 142 s, where the ninth took 96 s. With that machine and one storage machine replaced, the second run gave the figures above. Leases follow the number of commits, not their latency, so nothing moves a database off a slow owner.

One storage machine lost 53% to steal in the second run. Readers avoided it: it sent 10 MB/s, and the others 113 to 230.

## Beyond the reference load

| Load | Result |
|---|---|
| All 2,000 dashboards always busy, at full size | 12,500 queries/s with a p99 of 4.4 s, and 2,065 misses. Both machines were 87% busy, and each received 304 MB/s of pages. Ingest kept a p99 of 40 ms |
| Baseline profile at 16x, 5 million rows, one `dashboards` node | Ingest held its rate with a p99 of 140 ms. The dashboards reached 26,000 of 32,000 queries/s |
| Realistic profile at 6x and 10x, likewise | Both groups fell behind, by up to 23 s and 56 s. The client could not check all answers in time either |

These were single runs, and were not profiled. Nothing was tuned after these measurements.
