# Write conflicts without locks

## The problem

The owner validates optimistically: the first committer wins. Two parts of the reference load make that starve.

- A fifth of the ingest commits are 500-row upserts of Zipf-distributed keys. Any two of them share the hottest keys, so
  any two that overlap in time conflict.
- A MERGE runs for seconds or minutes, and ingest changes some of its keys every few milliseconds. Running it again
  never helps.

PostgreSQL uses row locks, so ingest waits for the MERGE: its p99 was 3.2 s in the experiment that preceded the design,
and the MERGE deadlocked. We need both sides to finish without one waiting for the other.

All figures below come from a local cluster (3 storage and 6 compute processes) on a 32-core machine that other work kept
at a load average of 30 to 55, with pgjdbc on loopback and a table of 2 to 4 million rows. They are single runs unless
several values are given. Read them as ratios.

## Small writes

| Option | Verdict |
|---|---|
| Run again after each conflict | Not built. With n overlapping writers one wins each round, so the work is quadratic |
| Key locks on the node, held until the commit | Not built. A hot key gets one update per commit latency, about 300 a second, and every upsert has the hottest key |
| Run the waiting statements in sequence on one workspace, and commit them together | Chosen: `WriteCombiner` |

A combined commit is a serial execution that becomes visible atomically, so it needs no new reasoning about isolation. The
one hazard is a statement that fails or changes nothing: its outcome may rest on a neighbour's uncommitted row or on a
stale snapshot, and the owner validates neither. Such a statement leaves the batch and runs alone on a confirmed head.

| Workload | Wharf | PostgreSQL 18, one process on all cores, no replica |
|---|---|---|
| 64 clients of one node update one row | 10,760/s, p99 14 ms | 2,074/s, p99 148 ms |
| The same clients spread over 5 nodes | 3,362/s, p99 161 ms | |
| 8 clients upsert 500 Zipf keys each | 310/s, p99 41 ms | 105/s, p99 299 ms |
| 64 clients on 5 nodes update Zipf keys | 5,050/s, p99 75 ms, max 1.3 s | 19,682/s, p99 66 ms (load average 9) |
| 256 clients on 5 nodes insert single rows | 23,091 to 29,979/s, p99 24 ms | 36,985/s, p99 38 ms |
| pgbench, scale 10, 8 clients | 682/s; 34% retried | 3,446/s |

Batches of different nodes still conflict as a whole, and the owner's node wins most races. The reservation rescues a
batch after three lost rounds, which explains the tail. Sending hot statements to one node would fix it, but the owner
must not execute.

Later changes, each by itself:

- **Single-row inserts share commits too.** They never conflict, but the profile had 40% of the owner node's samples in
  its one commit loop, nearly all of it per-transaction work. With 256 clients on 5 nodes, alternating runs gave 29,979,
  25,885 and 23,091 commits/s combined, against 20,996, 25,033 and 19,883 separate.
- **Several update batches at once: no gain, not kept.** 64 clients of one node updated uniformly random keys 7,719 times
  a second, and we guessed that the serial lookups were the limit. We let six batches run at once, and only one for a
  while after a conflict. With 5 s for that it reached 7,283 and 9,418/s; with 200 ms, 7,647 and 9,769/s after warm-up.
  That is within the noise, and needs another try on an idle machine. PostgreSQL does 47,542/s.
- **JDBC batches commit through the combiner.** The first version committed a batch beside the combiner and joined it only
  after a conflict, so the two kept invalidating each other: 4 clients with batches of 200 hot upserts reached 80 batches/s
  at a p99 of 201 ms. Now it is 79 batches/s at 67 ms.

A batch has already sent its row counts when it commits. It may still run again, as long as every outcome that the client
saw repeats; otherwise it is 40001. The same rule would work for transaction blocks, but their clients expect that of two
conflicting transactions one aborts.

## Bulk statements

If a statement's changes for one key depend on no other target row, the changes of the keys that others wrote can be
discarded and computed again on the newer snapshot. Each round covers the commits of the previous round, so rounds shrink,
and the last one runs while the owner holds other writers for at most 50 ms.

- We recompute **every changed key**, not only those that the statement wrote. A row that did not satisfy the `WHERE`
  clause may satisfy it now, and a key that matched nothing may match.
- A source that the executor cannot look up by key makes every round as slow as the source, so the last round never fits.
  After one slow round, or at once if 1,000 keys changed ([bulk-writes.md](bulk-writes.md)), the source is evaluated once into memory and indexed by key hash
  (`SourceIndex`). [key-join.md](key-join.md) extends this to joins, subqueries and sources that exceed the memory.
- Reserving after a fixed three rounds could hold ingest for 50 ms while the writer was still far behind. It now reserves
  once a round took under 25 ms, or after ten rounds. This was reasoned, not measured.
- A wrong first guess: "no volatile function and no LIMIT" is neither necessary nor sufficient. `random()` in the new row
  affects one key and is safe. `row_number()` over ties is not volatile, yet a second run may number the rows differently
  and give two keys the same number. It is safe only if the partition determines the key, as in the usual deduplication
  (`Recomputability`).

MERGE of 4 million rows from the etl group, while the ingest group commits 80 COPYs and 20 upserts of 500 rows a second.
All upserted keys are among the merged ones.

| Source | Alone | Under ingest |
|---|---|---|
| Table with a primary key | 2.4 s | 4.3 s |
| Table without one | 1.3 s | 3.3 s |
| `generate_series` | 1.8 s | 2.6 s |
| `GROUP BY` subquery | 3.0 s | 3.7 s |

Over those runs, COPY had a p99 of 15 ms and upserts 23 ms; the slowest commit took 37 ms. The two table sources miss the
target of 1.5x. We did not separate the extra time into catch-up rounds, source indexing and the announcement of files to
the ingest node, which only prefetches when it writes the table.

A statement that cannot be restricted to keys runs again whole. If a run takes over 40 ms it cannot fit a reservation, and
after two more runs it gets 40001. The only alternative is to stall ingest for the length of the statement, which the
isolation promise forbids.

## The cost of a statement

Executing a prepared `SELECT $1` in process costs 0.8 to 0.9 microseconds of CPU, executor included. At first each
statement took three node-wide monitors to open the replica and to pin and release its snapshot. With atomic counters,
8 threads spend 1.4 and 1.7 microseconds a statement instead of 2.4 and 2.6.
