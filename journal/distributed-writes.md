# Distributed writes

## Problem

A `MERGE` of 20 million rows into 200 million took 36 and 38 s on one node of 8 cores. At that rate the nightly 500 million
would take a quarter of an hour, and adding nodes did nothing. It should use the whole group, and stay one snapshot and one
commit.

## How to divide a join

| Option | Why not, or why |
|---|---|
| Divide the source by files; every node sees the whole target | With unordered or random source keys, every node downloads the whole target |
| Divide the target by files; every node sees the whole source | A source row is unmatched only if no node matched it, which needs a second round over the source |
| Hash both inputs into buckets | Always right, but it rewrites both inputs even when their files are already ordered by the key, and the new files would each span all keys |
| **Key ranges, sorting only an input that needs it** | Chosen. Ordered inputs are read once, and the new files are ordered too, so the next `MERGE` and ingest's key lookups still prune |

These were compared on paper; only the last was built. Range boundaries are quantiles of the files' lower bounds, so no
sampling is needed: an input whose bounds say nothing is sorted first, and then they do. The test for "clustered" is the
ordinary file pruner, applied to each candidate range. The sort stage is an ordinary distributed insert into a table that
no commit mentions, so it needed no shuffle service, and garbage collection removes its files with other abandoned uploads.
The price is that they are replicated three times.

A source whose rows could differ between two runs (`DISTINCT ON`, `LIMIT`, a window) takes the same path as one task.
Storing it once is what makes every range, and every repeated part, see the same rows.

## Constraints across parts

A part could check its own keys if the range column were the primary key and every action kept it. That proof has many
cases, and fails for `INSERT ... SELECT`. A separate stage is always right: each node checks its new files against all
overlapping segments, with the final masks. For 500 million keys it took 2.6 s, so the proof would gain little. A row that
two parts delete is found when the coordinator merges their addresses. `ON CONFLICT` and `UPDATE ... FROM` skip or report
repeats, so they are divided only in ways that keep a key or a target row in one part.

Unflushed rows are uploaded once as temporary files. Sending them in each of about 100 requests, as scans do, would cost
up to the tail's size each time, and as files they are pruned too.

## Scheduling

Scans give each node one part. Writes have about 12 for each node, handed out as slots free up: that bounds a part's
memory, loses little when a worker dies, and evens out nodes of different speed. In the first large run, the seven
workers ran 10 to 14 parts each.

## The delete set

The 400 million deleted ids are one delete file. Several smaller ones were rejected: the owner can check a commit only while
all its delete files are cached, and the cache caps the weight of each file, not of a commit. The existing merge of a delete
file with the masks runs at the announcement, outside the commit loop, and was enough.

## Failures and wrong guesses

- **No table with a `CHECK` constraint was divided.** The function that raises the violation had no name in the catalog,
  so the plan could not be sent, and the statement quietly ran on one node. The tests assert that workers ran.
- **A second `MERGE` in one transaction reported a false duplicate key**, once parts used the key join. A key lookup skips
  uncommitted rows unless their counter has advanced, and a worker's table had fresh counters.
- **Every following node would have downloaded all 500 new files or their key indexes**, which is more than its cache. It
  now takes 1/16 of its cache, of the files that overlap what it has read.
- **Upserts failed on a table of a billion rows** with an address in the uncommitted id space. The column cache kept the
  announced instance of a file, whose row ids are placeholders. Only a table too large to be fully cached reached that path.
- **Eight cold loads made a node load the whole table's columns**: 4 GB downloaded and 5 cores for a minute on the owner,
  for files that no upsert touched. On the dashboard node it filled the cache, and p99 after the `MERGE` was 1.1 s. The
  read-ahead is now proportional to the loads.
- **One client could not load the data.** Its 4 connections sent 165 MB/s, or 1.6 million rows/s, with idle cores at both
  ends. With a client on each of the 8 nodes, 1.5 billion rows load in 94 s.
- **The final reconciliation ran on one node** and took over 2 minutes: its groups exceeded the fixed 64 MiB of partial
  results. The limit now follows the heap.
- **Two correct changes made a slow system.** Announcing each file while a statement still runs shortens a small `MERGE`.
  But every such announcement is below the prefetch limit, so for 500 files the owner received 24 GB, and ingest's p99 rose
  from 107 ms to 2.8 s. With no early announcements from parts it was 106 ms again. Only the repeat of the large run found it.
- **Sorting did not pay for random keys.** For 20 million rows into 60 million, 8 nodes of 2 cores took 56 s: 11 s and 20 s
  to sort the two inputs, 14 s for the parts and 8 s for the key check. The second `MERGE` took 43 s. One node, which had
  every file cached and joins through the key index, took 39 s. We did not find out how much of that is the 3 small storage
  nodes. The next design to try sorts nothing: each node looks up the source's keys in its own files' indexes.
- **After a kill, the checker gave up on 150 answers.** The client counted a refused connection as a write of unknown
  outcome. It now tries the next node, which left 14.

## The large runs

[Scaling](../docs/operations/scaling.md#measurements-on-separate-machines) has the figures. The parts of the large `MERGE` read 1.5
billion rows and wrote 500 million in 42 to 51 s, about 30 million rows read a second on 64 cores. The coordinator then needed
11 to 15 s to build and upload the delete set, announce it, and catch up with ingest. Its resident memory peaked at 14 GB of 32.
During the load the 2-core storage nodes were 65% to 95% busy, mostly in the kernel, so they are the next limit.

## 200 GB

### Before range reads

`--rows 1500000000 --merge-rows 500000 --other-rows 16000000 --dashboard-rows 20000000`: 2.1 billion rows, or about 200 GB
as CSV, under the reference load with 2,000 connections. `ingest`, `etl` and `dashboards` had 2 nodes of 8 cores each,
`science` had 3, and `dev` and `maintenance` shared a machine. File caches held 4 to 12 GB, a fraction of the large table.

In two of three runs, the owner and a storage node were killed during the `MERGE` and restarted after 30 s, while
[`bench faults`](../docs/concepts/guarantees.md) ran on further databases of the same cluster.

| From the start of the `MERGE` | No failure | Killed, run 1 | Killed, run 2 |
|---|---|---|---|
| Ingest p99 (worst 10 s), ms | 44 (60) | 77 (602) | 103 (522) |
| Dashboard p99 (worst 10 s), ms | 10 (15) | 16 (131) | 22 (112) |
| Ingest requests refused or failed | 0 | 66 | 48 |
| Greatest staleness, ms | 299 | 148 | 47 |
| From the kill to the first takeover, s | | 0.6 | 0.8 |
| `MERGE`, s | 126 | 130 | 82 |
| Answers checked | 1,335,185 | 571,278 | 467,525 |
| Of those, not confirmed | 0 | 150 | 14 |
| Reconciliation of all 40 databases | Exact | Exact | Exact |
| Violations in `bench faults` | | 0 of 103,865 checks | 0 of 95,728 checks |

The checker cannot judge an answer while over 30 commits have no known order, as after a kill, and counts it as wrong.
That was the reason in every example that it kept, which is the first of each query shape.

The `MERGE` is slow because its rows are spread over every file, so two nodes download the whole table. **The dashboards
reached only the newest 20 million rows.** These runs did not have [range reads](../docs/internals/formats.md#local-cache). With all 2,000 dashboards always busy for what should have been 10 s, the phase
lasted 38 s and ingest's p99 was 32 s. The single client was probably the cause, but that was not confirmed.

### With lookups over all history

At commit `9310c822`, the p99 from the start of the `MERGE` was 49 ms for ingest and 285 ms for the dashboards, and 13.6 s in the closed loop. Both targets were missed. Each dashboard node received 130 to 160 MB/s
and used 5 of its 8 cores. No profile was taken. The slowest shape reads 6,000 consecutive rows of an arbitrary file, for which a node
loads whole columns or downloads the file; only key lookups read single pages.

**The `MERGE` took 173 s, and the second `etl` node was idle**, although `EXPLAIN` showed two nodes. The first guess, that the planner
preferred a local key join, was wrong. The planner reads `enable_local_executor` for every query, and a worker's session threw on any
setting. So every remote part of every write failed, and the scheduler ran it again on the coordinator, with a right result.
The tests counted the queries that workers started. They now require a finished one, and 24 of 42 fail without the fix, which sends the setting with the part.

The same statement was then repeated without load, once for each row of this table. It now only updates rows that the first run wrote, so these
times are not comparable with 173 s. Only its row count was checked.

| Build | Caches | Seconds |
|---|---|---|
| Before the fix, one node working | As the first `MERGE` left them | 64 |
| After it, two nodes | Empty, just after a start | 43 |
| After it, two nodes | As the previous run left them | 9.4 |

In the run of 43 s, each node received about 9 GB at 220 MB/s. At that rate, the 33 GB of the first `MERGE` would need 75 s on two nodes,
and 8 nodes to take under 20 s.
