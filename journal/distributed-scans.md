# Distributed scans

[Exchanges](exchanges.md) replaced the plan shapes and the scheduler of this entry.

## Problem

More nodes gave a group more concurrent queries, but no faster single query. A large scan should use all the nodes of
its group, read one snapshot, survive a worker's failure, and cost nothing where it is not used.

## What a worker receives

The first plan was to send the statement text and a version number, and let the worker bind the text against its own copy
of that version. Reading the code ruled it out before it was built:

- A replica keeps only its head. Under ingest, a worker is nearly always past the coordinator's version, so it would have
  to retain old states, or refuse most requests.
- Every worker would follow every database that its group scans, which adds pushes to the owner.
- An executor sees a plan, and not every plan is the main plan of a statement.

So the request carries the partial plan and the segments: file descriptors, deletion masks, and the unflushed rows of
the small tables. The worker has no state but its file cache, and "cannot reach that snapshot" is not a failure that can
occur. Uncommitted writes, which were meant to force a query onto one node, work with no further code. The price is the
masks, up to 128 KiB for each file of a million rows, in every request.

A plan is a tree of records, and `PlanEncoding` follows their declared types by reflection. Functions hold lambdas, so
they travel by name and are resolved again; the coordinator checks first that this yields the same function.

## Protocol

Each part has its own connection and one call. Closing the connection is the cancel message, and also covers a dead
coordinator, so there is no table of running parts and no lease. The result is one response with a size limit. A part
that exceeds it sends the query back to one node.

Failed parts run again in rounds. Reassigning them at once, recursively, was rejected: a data error fails on every node,
and each failure would fan out again. The survivors are busy with their own parts until the round ends anyway.

Plain rendezvous hashing gives uneven shares when there are only tens of files, and the largest share sets the time. So
a node stops taking files at the mean. The caches of three workers held 47, 45 and 46 MB of a table of about 185 MB.

## Measurements

64 million rows, 1 node against 4, each pinned to 2 cores, alternating, with a new constant in each run and the results
compared. The machine had a load average of 35 to 47 from other work, on the same cores. Medians, in ms:

| Query on `shipments` | Runs | 1 node | 4 nodes | After column pruning, 7 runs |
|---|---|---|---|---|
| `status, count(*), sum(price), avg(weight), count(DISTINCT customer_id % 100) WHERE weight <> c GROUP BY 1` | 7 | 1,850 | 653 | 2,889 and 1,094 |
| `region, sum(price * weight)`, joined to 10,000 customers | 7 | 2,889 | 1,138 | 3,074 and 1,169 |
| `id, price * weight ORDER BY 2 DESC, 1 LIMIT 100` | 7 | 2,449 | 1,536 | 2,301 and 1,297 |
| `id, price WHERE (id * weight) % 100003 = c ORDER BY 1` | 7 | 966 | 957 | 828 and 795 |
| The same without `ORDER BY` | 5 | 1,612 | 492 | |
| The same filter under `count(DISTINCT id), sum(price)` | 5 | 989 | 397 | |
| `count(DISTINCT status)` of 9 million rows, just above the threshold | 7 | 112 | 83 | |
| `GROUP BY id / 16`: 4 million groups, which overflow and run again on one node | 3 | 2,432 | 2,401 | |

In the last run of the first query, the four nodes used 930, 930, 810 and 880 ms of CPU, against 3,270 ms on one node. The
work divides almost evenly; the gain in elapsed time is lower, and the slowest of four contended nodes sets it.

## Failures and wrong guesses

- **Every remote part failed, and the results were still right.** The plan decoder did not know boxed integers, and the
  coordinator quietly ran each part again. Only the assertion that no part is repeated found it. Failover hides bugs in
  the path that it protects, so the tests count repeats.
- **The split average was more exact than the single-node one.** A quotient computed at the top of a plan leaves DuckDB
  as text with all its digits, while an aggregate's is rounded at 20. The answer must not depend on the node count, so
  the final stage hides its projection below a join with one empty row.
- **The sorted filter gains nothing, and the first explanation did not hold.** The guess was that its parts returned
  every column. They now return only the used ones, and the ratio did not move. The next suspect is untested: a part
  streams its rows in scan order, which on one node took 1,612 ms against 966 ms with a sort on top. Parts do not need
  that order.

## Ownership

Moving every database to its rendezvous node would move a new database away just as its creator starts to write. So a
database moves only when its owner holds two more leases than its rendezvous node, and only after the topology has been
unchanged for the stability period. It has one destination, so it cannot oscillate.

## On separate machines

Eight virtual machines of 2 cores; [scaling](../docs/operations/scaling.md#from-1-node-to-8) has the curve.

- **The first runs on 8 nodes finished no scan while they were measured.** The workers were idle and the coordinator was
  downloading. The third scan of the same columns made the local executor load them for the whole table, and wait, before it
  found the query too costly and passed it on. A scan now never waits for over 1 GiB of columns.
- **The gain is 5.7x to 5.8x, not 6x.** Files are spread evenly (418 to 436 MB a node), but the same shares cost the nodes 54
  to 81 s of CPU. Two nodes already reach only 1.5x to 1.7x, which points at unequal machines more than at a fixed cost
  for each query. Handing out parts as writes do would even that out, at the price of cold files. It was not tried.
- **Dashboards gain 7.0x**, with no change. The figures rise from run to run as the JVMs warm up, so only neighbouring runs
  compare: 7.1x, 6.5x and 7.1x. One node was saturated: 256 connections instead of 64 gave 10,900 queries/s.
