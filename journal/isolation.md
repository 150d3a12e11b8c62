# Isolation under floods

`bin/wharf bench overload` floods one group while ingest and dashboards run. The table of the run on an idle machine is in
[the benchmarks](../docs/benchmarks.md#overload).

## Heap budgets

Each cache and buffer had chosen its own fraction of the heap, and with the small writes they added up to 102%. They are now in
one enum, `HeapBudget`, and add up to 72%. The file buffers gave up the most, from 37% to 18%, so many concurrent loads on a small
heap write smaller files. In three runs of all seven floods, one process still ran out of memory: the `dev` node, with a heap of
1 GB, under 20 concurrent COPY statements. Each COPY that waited for admission held about 10 MB of decoded blocks that no budget
counted, which is our best explanation. A COPY now reads ahead only once it is past the size at which it must be admitted.
One run of the scan and COPY floods on that node has since passed, but the other floods had not filled its heap first.

Prepared statements and portals were limited only by count, and unread results not at all: 256 open results of the light lane
could hold 8 MB each. Both now have a budget. These heap sizes gave the estimate of 4 KB plus 24 bytes a character:

| Prepared statement | Characters | Heap |
|---|---|---|
| Key lookup | 34 | 4.5 KB |
| Join, group and top-N | 176 | 10 KB |
| `IN` list of 2,000 | 8,933 | 174 KB |
| Upsert of 2,000 rows, with parameters and with literals | 38,957 and 39,844 | 608 KB and 760 KB |

A session's unnamed statement and the message that it is reading are still not counted.

## Cold reads

The local executor would cache the one small column that this flood reads, so its sessions turn that executor off. Downloads used
to happen before admission, bounded only by the connections: the flood was never refused, and raised the dashboards' p99 from 4
to 83 ms. Cold reads needed no queue of their own. A query whose files the cache cannot reserve is streamed, a streamed query is
heavy, and the heavy lane refuses. The next run had 630 refusals and a dashboard p99 of 4.6 ms. It is not a like-for-like figure:
that run's table and cores differed.

In the owner's group, this flood evicted the key indexes, and that group's own ingest p99 rose to 1.1 s. Indexes in use are now
evicted last. The same command then gave 60 ms, on a build with other changes too. On two shared cores it was still 1.1 s.

## Refusals starved the admitted queries

With 200 clients that retry after 20 ms, the flooding node sent only 490 refusals a second and finished no scan in 6 s. A refusal
comes after parsing, planning and up to 5 ms in the local executor, all at normal priority, while the admitted scans run under
`SCHED_IDLE`. So we think that the refusals took the cores.

A connection's next refusal now waits until the hint of its previous one has elapsed (`RefusalPacer`). That caps this flood at 200
refusals a second and delays no client that follows the hints. On an idle machine the flood then kept 4.5 of 5.0 scans a second. The earlier zero
may also have been an effect of the benchmark, which flooded a cold node for 6 s; it now warms up and measures the capacity first.

## A burst is not a flood

A queue of fixed length cannot tell them apart: 16 waiting queries are too few for 2,000 dashboards, and 4,096 are far too many for
scans. The queue now measures how fast it drains. The first version shed every query that would wait over 10 s, including those
already waiting. It refused about two thirds of a burst of 2,000 queries on the general executor (722 and 633 were answered).
Now only new arrivals meet that limit, and a burst may wait for 60 s: all 2,000 were answered in three bursts, the last after 17
to 20 s. A flood's clients come back, and are refused then.

A result that is being read goes before new queries. Otherwise each 4 MB of an export would wait for the whole queue.

## Whose debt

The limit on unflushed rows refused the group that had recently written most. That was wrong for a steady writer whose rows were
all flushed: ingest's history could outweigh the flood that had filled the tail. The owner now tracks each table's unflushed bytes
by group, and credits a flush in proportion. `TailLimitTest` has the cases. No flood of the benchmark reaches this limit.

## Everything on two cores

All nine processes ran on 2 cores with the memory of a 24 GiB machine, at a quarter of the reference load and 2 million rows, with
each flood in `science` and in `ingest`. No lease was lost, no process ran out of memory, and together they used 11.5 GB at the end.
Groups that share cores are not isolated: the worst p99 of another group was 1.4 s, and a flood's own scans, at idle priority, fell
from 1.8 to 0.6 a second. Two earlier runs there found upserts that failed with a stale row address; it did not recur in the later builds.

## Separate machines

One run had a virtual machine for each group, on shared hosts. Goodput held (7.1 of 6.0
scans and 0.8 of 1.0 joins a second) and no other group was refused, but commits had a p99 of 171 to 214 ms before any flood, and up
to 352 ms during one. Dashboards reached 229 ms during `COPIES`. We could not separate the floods from the hosts' noise.

With the floods on the owner's 4-core machine, dashboards stayed under 23 ms, but `etl`'s commits went from 73 ms to 696 ms during
`COPIES`, in which no COPY finished within the 10 s, and to 270 and 235 ms during `JOINS` and `COMMITS`. We did not profile it. Bulk
writes decode and encode at normal priority and share the owner's network with its commits, which are our two guesses.

## Not done

- Flush at 500,000 rows/s has not been measured.
- Floods of commits and connections are not refused at these sizes: they queue within their group, and their throughput rises.
  Twenty COPY statements are refused only on a node with a small heap: 64 times in 30 s, at 0.83 of 0.93 a second.

## A spinning collector thread

Small counts on the one-core `dev` node had a median of 3 ms and a p99 of about 2 s while a scan ran there. The guesses were a
safepoint that waited for a thread of idle priority, and long work on the only carrier thread. The log showed no long safepoint.
A profile had 39% of the core in G1's refinement thread, retrying the heap lock. Presumably an idle-priority thread held that lock
and could not run beside the spinning one.

With `-XX:G1ConcRefinementThreads=0`, in one run each of `bench mixed` on 2 million rows, the counts' p99 fell from 1,827 to 31 ms,
and the two groups finished 88 scans instead of 58. The G1 nodes of a local cluster now have that option.
