# Isolation under floods

`bin/wharf bench overload` floods one group while ingest and dashboards run. The table of the run on an idle machine is in
[the benchmarks](../docs/benchmarks.md#overload). There, the other groups had no refusal and a worst p99 of 83 ms.

## Heap budgets

Each cache and buffer had chosen its own fraction of the heap, and with the small writes they added up to 102%. They are now in
one enum, `HeapBudget`, and add up to 72%. The file buffers gave up the most, from 37% to 18%, so many concurrent loads on a small
heap write smaller files. In three runs of all seven floods, one process still ran out of memory: the `dev` node, with a heap of
1 GB, under 20 concurrent COPY statements. Each COPY that waited for admission held about 10 MB of decoded blocks that no budget
counted, which is our best explanation. A COPY now reads ahead only once it is past the size at which it must be admitted.
One run of the scan and COPY floods on that node has since passed, but the other floods had not filled its heap first.
A session's prepared statements are still limited only by count.

## Cold reads

The first idea was a plain aggregate over a table larger than the cache. The local executor would keep the one small column in the
heap and never read storage again, so the query has a window function, which needs the file. This flood hurt the dashboards most
(p99 83 ms against 4 ms), presumably because the prefetch of new files shares storage with it. It is never refused: downloads happen
before admission, and are bounded only by the connections.

## Refusals starved the admitted queries

With 200 clients that retry after 20 ms, the flooding node sent only 490 refusals a second and finished no scan in 6 s. A refusal
comes after parsing, planning and up to 5 ms in the local executor, all at normal priority, while the admitted scans run under
`SCHED_IDLE`. So we think that the refusals took the cores.

A connection's next refusal now waits until the hint of its previous one has elapsed (`RefusalPacer`). That caps this flood at 200
refusals a second and delays no client that follows the hints. **We could not show that it restores goodput:** one run since
was on a shared machine, where other processes also starve idle-priority threads, and it finished no scan either (314 and 708
refusals in 10 s for scans and joins). Another, with unpinned cores, finished 3.4 scans a second. If an idle machine agrees, a full queue should refuse a recurring statement before it is planned.

## Floods in the owner's group and in the smallest group

Both runs were on a machine at a load average near 100, with 5 million rows, a cache of 300 MB and 8 s for each flood.

| Flooding group | Worst dashboard p99 | Worst ingest p99 during a flood | Refusals of others | Leases |
|---|---|---|---|---|
| `ingest`, the owner | 89 ms | 6.7 s with cold reads, 4.4 s with tiny commits; it is the flooding group | 0 | Kept |
| `dev` | 136 ms | 1.1 s with tiny commits, but 4.4 s before any flood | 0 | `dev`'s node ran out of memory (see above), was evicted, and rejoined |

All answers were right. The benchmark has no other writing group while the owner floods, so it does not show their commit latency.

## Not done

- Flush at 500,000 rows/s has not been measured.
- A scan pins all its files, so a table larger than the cache overfills it.
