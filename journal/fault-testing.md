# Fault testing from the outside

## Problem

The simulations test the store and the commit protocol apart from each other, without SQL, real disks or real
processes. A client meets all layers together: the retries of the engine, the caches of two executors, process start-up and
the kernel's behaviour on a full disk. So a separate check, written from the promises and not from the code, records what
clients send and receive, and tests that record. [The guarantees page](../docs/guarantees.md) has the current results.

## How to check a history

| Option | Verdict |
|---|---|
| Invariants only, such as a constant total of balances | Cheap, but a stale snapshot, a lost transfer and a refused one that applies all keep the total |
| Search for a serial order that explains the reads | Exponential in the unknown outcomes, and a run has 100,000 writes |
| Append-only lists, from which the order can be read | Rows grow without bound, and COPY and MERGE would not be exercised |
| **Each write also inserts rows with its own id and its writer's id** | Chosen |

A writer has one write in flight, and takes a new id after an unknown outcome. Its applied writes are thus ordered, and a
snapshot holds a prefix of them, which one `GROUP BY writer_id` identifies. That gives the exact set of transactions in each
snapshot with no search. Counters and balances must equal the sums over that set, the sets must form a chain, and freshness is a
comparison of times. The marker row is part of the same statement, so an upsert or a MERGE still takes its autocommit path.

The price: sums are per table, so an increment applied to the wrong counter would pass. `bench mixed` checks each key.

## What it found

No run lost a commit or returned a wrong answer. The defects were at the edges:

| Finding | Change |
|---|---|
| With its disk full, a compute node answered 162 requests with XX000, and kept its cache, which it could have freed | A failed download evicts half of the cache and is repeated; after that the error is 53100. The same fault schedule then gave no XX000, and 53100 to one write |
| The manual told operators to check for excluded storage nodes before stopping another, but no command showed them, and a resumed node shows `up` before it notices | `cluster status` shows it as `recovering`, and there is a metric |
| `retention_seconds = 0` still collected only every 10 s | The interval follows the retention, from 1 to 10 s |
| A DuckDB query downloads and pins all its files before its first row, so the scan's node used 161 MB of disk with a cache of 20 MB | Not fixed. The answer is right, but the files of one query must fit on its node's disk |

The last finding also spoiled the first design of the long scan. A cursor that already has all its files proves nothing about pins.
The test therefore reads a second table for the first time at the end of the same transaction, after that table's rows have
been replaced and later files have been collected.

## Alarms that came from the test itself

- After a power loss of all nodes, nine of ten databases had a write gap of 60 s, which failed the run. The history showed that
  their clients had been waiting on half-open TCP connections until their own 60 s timeout, while new connections were served
  after 11 s. The clients now use TCP keepalive (2 s on that host). With the same limits and fault schedule, the gap was 13 s.
- A partition that cut off two compute nodes gave a gap of 20 s in the two databases whose writers were both on those
  nodes, and 3.9 s in the rest. A gap measures the clients as well as the server.
- Read gaps of 4 to 6 s appeared in every fault, because the light databases are read only about every 2 s, by clients that also
  write. The report now takes the read gap from the database that has dedicated readers. The limit still applies to all.
- Closing a connection to a killed node throws, which at first counted as a failed request.

## Review of the keepalive change

A reviewer who had not written the change checked whether the test is as strict as before. Verdict: yes, on one condition.

- The limits, the workload, the seeds and the checkers are unchanged; the change is one connection property.
- The failure was the test's. A client that only waits sends nothing, and a restarted host knows nothing of the connection, so no server
  could have answered it.
- Keepalive cannot hide a server that hangs or is paused, because its kernel acknowledges the probes.
- It could weaken a partition between a client and its node. Unanswered probes would end the connection early, and a write with a definite
  reply would become one whose outcome may be either. The condition is therefore that the probes last as long as the client's own timeout
  of 60 s (30 probes, 2 s apart), so that only a reset ends a connection sooner.
- The property does nothing with Linux's default of 2 hours, and the manual did not name the host settings. It does now.

## Second review

| Finding | Change |
|---|---|
| `bench faults` did not check the store, whose linearizability was tested only in one process | Four clients race on keys of the storage nodes during the faults |
| 53100 was tested only with injected errors and nodes in one process | `FullStorageTest`, through the new setting `storage.reserved_mb`. It found no defect |
| Identity counters are safe under pauses and lost replies: a block is used only after its own conditional write succeeded. But during a storage outage each waiting statement awaited its own 5 s timeout in turn | Waiters share the failure; `IdentityCounterTest` |
| Pins of a running node could expire after 10 s | See [garbage collection](garbage-collection.md) |
| The first long simulation after a change of the file cache failed in all 16 processes within a minute: eviction emptied its queue and threw | Fixed, with a directed test |
| A run of 330 s got 1,669 errors 54000, "at most 10000 prepared statements". With `prepareThreshold=1`, pgjdbc names every plain statement and closes it only after a garbage collection, which was rare in the client's 12 GB heap | The clients exceeded a documented limit, so they now use a threshold of 2. They send the same SQL, and their checks are unchanged |

The tests of the pins, the counters' waiters and the silent owner each fail when their fix is removed.

## Builds that were tested

The code changed while the runs went on: 208 faults ran on `ec2030a`, 200 on `7443184`, and 24 on `e9f2c4b`, the first build in which a
write to a silent owner is refused after the takeover. The last run on separate machines also used `e9f2c4b`. The 30-minute scan ran
once, shortly before `36ebd69`. After the second review, 216 faults and the run with the 54000 errors used `a32ad33`; 84 faults, the
simulation of commits and the last run on separate machines used `57d4285` with the fix of the cache. That last run took 250 s and had no
54000, but it was shorter than the run that had them.

## Not covered

- The clients are paced, not open loop, so a gap is exact only to about 0.1 s and the latencies are not comparable with `bench mixed`.
- The workload has no DDL, no DELETE and no `SERIALIZABLE`, and each group has one node.
- Clocks were stepped, but did not run at different rates.
- Faults on real processes have not been run against S3, apart from `S3FailoverTest`.
