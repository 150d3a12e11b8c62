# The main job on a whole day: 4.3 billion rows

## The question

[A billion rows](full-size-with-projections.md) are under six hours of ingest. A day is about 1 TB with replicas, which no single machine here holds.

1. Which cost of a request, of maintenance or of a node's memory grows from a billion rows to 4.3 billion?
2. What limits a `MERGE` of 500 million rows with projections on eight nodes, and a `DELETE` of the oldest hours?
3. What do upserts wait for with 80% updates? Only separate machines showed waits of tens of seconds.

## Method

`bench mixed --data-set day --rows 4320000000`, on 92 virtual machines: 72 storage nodes of 2 cores, and 8 cores for each of `ingest` 2, `etl` 8, `dashboards` 3, `science`, `dev`,
`maintenance` 4 and the client. Heaps had 16 GB, and both caches together 8 GB, a 40th of the stored data. A round trip took 2 ms, through tunnels that use the machines' cores.
Processors differ between machines, and steal was mostly under 5%, and up to 30%. Limits use a link's 575 MB/s. Each figure is from one run.

## The first run

Commit `e51cc93b`, with 20% updates. It began 8 minutes after the load. No answer of 238,312 was wrong, and the table reconciled exactly, at 74 bytes a row. **The dashboards collapsed, because the projections were not merged.**

| Phase | Took | Limit | Half, 90%, last | Up to 90% | Why the last were last |
|---|---|---|---|---|---|
| Load, 15 machines | 419 s | 111 s: 960 GB of replicas over 15 links | 320, 416, 419 s, of the 14 whose logs were kept | 65% user, 19% kernel, 4% steal, 12% idle; 240 MB/s sent | Not established. Shares are equal, and processors are not |
| Merging 1,650 runs of the B-tree and 168 of each projection, 4 machines | Unfinished after 14 minutes: 67, 124 and 73 | 205 s: one pass over 157 GB, three replicas, on four links | Not reached | Two machines were 70 to 85% busy, and two often idle | Each projection's merge ran on one machine, beside the B-tree's last merges |
| `MERGE` of 500,000 rows, 8 machines | 15.3 s | About 1 s | The tasks ended after 3.4 s | Not sampled | 11 s passed on the coordinator after the tasks |

| Request | Median | p99 | Fetched | The machines |
|---|---|---|---|---|
| Insert | 12 to 15 ms | 30 to 45 ms | | 75% idle |
| Upsert of 500 rows | 77 to 106 ms | 204 to 280 ms | 1.5 KB a row | In 12 thread dumps of both nodes, 16 waited for the shared commit, 6 for row slots and 5 for key slots |
| Dashboard query | 6 to 10 s | 20 s, and a third were misses | 110 to 120 KB for a customer, 200 KB by tracking code | 92% busy. A customer's query took 3.3 ms of CPU, and the company's 5 ms |

- A query's cost is its number of runs times about 1 KB and 25 us. With 122 runs the group's capacity was below 2,000 queries/s.
- Lookups by key, of 0.7 ms, waited as long as the others. The overload did not spare cheap statements.
- A search of the B-tree visited all 4,336 files, which was 9% of a dashboards node's CPU.
- `--keep-load` doubled the merges, because a clone merges its runs by itself.
- The inputs of merges stay for the retention of two minutes, so storage held up to 1.6 times the live bytes.

After a kill of all 91 processes, without load, the first write committed 12.3 s after they were started again.

## The second run: merged, with 80% updates and a `DELETE`

The same cluster and load, at commit `f9dc21ac`. With each merge divided among the four maintenance nodes, the remaining 254 runs became one for each index in about 9 minutes.
All four were 85% busy, and sent 150 to 350 MB/s. No answer of 808,284 was wrong.

| Phase | Took | Limit | The machines | What it waited for |
|---|---|---|---|---|
| `MERGE` of 500,000 rows | 33.6 s; its tasks ended after 7 s | About 1 s | The coordinator used two cores | 106 catch-ups of 97 ms, each with 47 ms of encoding, and 9 commits that came too late |
| `DELETE` of the oldest 2.96 billion rows | 33.4 s | 5 s for the 2.9 GB that it fetched | One node, 38% idle | The time column of the files on the boundary and of those with late rows |
| `MERGE` of 490 million rows, without load | **Failed after 318 s** with a full disk | About 50 s: 150 GB of replicas and 90 GB of reads, on eight links | 60% user, 25% kernel | Parts ran as whole joins in DuckDB, and spilled over 10 GB on a node. One node had 32 to 44% steal, and withdrew |

| Request | Median | p99 | The machines |
|---|---|---|---|
| Dashboard query | 9 ms | 42 ms, and 32 ms during the `DELETE` | 45 to 65% idle. A dependent read from storage takes about 8 ms |
| The same, always busy, after the `DELETE` | 122 ms | 492 ms at 14,200 queries/s; 4% were refused | 64% user, 21% kernel. A query queued again for each of its dependent reads |
| Upsert | 110 to 130 ms | 490 to 560 ms; no longer tens of seconds | 56 to 67% idle |

An upsert's mean times, in ms, on the owner and on the other ingest node: reading its rows 15 and 31, the queue of the shared commit 29 and 83, the reservation 43 and 44, its run 3 and 16,
and the commit 12 and 15. The two nodes take turns on the hot keys, so a cycle costs both nodes' runs and commits.

## The third run: faults

The same build, with 20% updates and no scans. No answer of 422,583 was wrong, and the table reconciled exactly. An answer fetched 19 KB, without the heavy ones, and an upserted row 1.5 KB.
From the start of the `MERGE`, which took 7.9 s, ingest had a p99 of 128 ms and the dashboards of 38 ms.

| Fault | Ingest p99 in its 10 s; in the next, ms | Dashboards, ms | |
|---|---|---|---|
| None | 78 to 132 | 20 to 35 | |
| `kill -9` of the owner | 1,081; 91 | 45 | 16 requests lost their connection |
| 64 busy loops on the owner's machine, for 20 s | 434; 99 | 26 | It gave up its lease after 3 s |
| A storage node destroyed | 101; 120 | 29 | |

## A billion rows, with a `MERGE` of half of them

The questions: does a `MERGE` of 500 million rows now commit beside ingest, in what time, and what does it do to the dashboards? What did the changes to upserts and to the closed loop gain?
A billion rows answer them, with half of the storage nodes.

Commit `15656481`, on 55 machines: 36 storage nodes and 3 for `maintenance`, with caches of a 20th of the data. Two `etl` nodes had up to 30 and 58% steal. **The `MERGE` was cancelled after 400 s.**

| Phase | Took | Limit | The machines |
|---|---|---|---|
| Load, 15 machines, with the source of the `MERGE` | 164 s; half had finished after 115 s, and 90% after 150 s | 30 s | The loaders shared the nodes' machines, so four nodes ended their sessions as slow |
| Merging 79 and 68 runs of the projections, 3 machines. The B-tree had 4 | About 190 s, against the target of 300 | 40 s | |
| The `MERGE` writes its rows, in 88 tasks | 89 s | 12 s for 56 GB of replicas | 70% user, 10% kernel, 17% idle |
| It checks the keys | 5 s | | |
| It merges its index runs | 136 s for the slowest of three, which ran at once | | |
| Its first catch-up | Unfinished after 170 s | | The coordinator alone, 40% idle, fetching 270 MB/s |

The catch-up was in `TableRebase.checkKeys`, reading key slots. Ingest had changed about 2 million scattered keys meanwhile, and a search costs a slot of each file that may have the key.
It also warmed columns of the table. To try: send that check to the parts that hold each key range, as the first key check does, and start the catch-up beside the merge stage.

No answer of 1,100,959 was wrong, and the dashboards had a p99 of 35 ms meanwhile. **Without other load, the same `MERGE` committed after 170 s:** 82 s to write, 7 s to check the keys, and 78 s to merge.
The totals of a projection then equalled a scan.

**The owner's machine had 50 to 55% steal, and kept its lease.** Inserts took 40 ms instead of 11, and ingest had a p99 of 307 ms. A node counts as slow only if none of its cores is idle, and this one was a third idle.
Its reads from storage took 17 ms, against 5 ms on its peer, so a comparison of service times would have found it. A dashboards node did withdraw for 5 s, and got none of its sessions back.

## A billion rows, with a sparse `MERGE`, a stream and a view

Commit `724f5516`, on the same machines, loaded again, with two `etl` nodes. The roles went to the machines that had shown the least steal, but that moved: **these latencies cannot be compared with the earlier ones.**
No answer of 1,433,935 was wrong, and each run reconciled exactly.

| | 20% updates, before the merges had ended | 20%, merged | 80%, merged |
|---|---|---|---|
| Steal around the `MERGE`: dashboards nodes; ingest nodes, % | 1, 34, 33; 3, 8 | 1, 21, 19; 1, 16 | 19, 37, 32; 1, 19 |
| `MERGE` of 500,000 rows, s | 5.8 | 5.6 | 5.4 |
| From its start, p99 of the dashboards; of ingest, ms | 134; 135 | 52; 178 | 136; 2,769 |
| Always busy: p99, ms; queries/s | 403; 12,000 | 248; 18,300 | |

- The closed loop no longer had a refusal. Its nodes used 60% in user code and 23% in the kernel.
- The first run began with 71 runs, because the benchmark ends its wait once no size has changed for 30 s, and a divided merge changes none for longer.
- In the third, one more node consumed a stream of the table about every 2 s, and refreshed an hourly aggregate with a target lag of 5 s. Of the sampled consumptions, each of 140,000 to 260,000 rows,
  most took 0.6 to 1.6 s, and one 4.3 s. The view's lag was 1.2 to 5.4 s, and it ended equal to its query.
- Ingest had a p99 of 1.7 s in one 10 s before the stream existed, and of 2.5 and 3.1 s in two beside it. The ingest nodes then had 23 and 36% steal. The cause was not established, so an effect of the stream is not excluded.
