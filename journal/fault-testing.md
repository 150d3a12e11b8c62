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

No run on real processes lost a commit or returned a wrong answer. The defects were at the edges:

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

An independent model review checked whether the test is as strict as before. Verdict: yes, on one condition.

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

## Final check

A model-run checker that had written none of the code ran everything again with fresh seeds. The first pass used `9e0217e`, and two of its 20,000 seeds failed.

| Run | On `9e0217e` | On `2c1e356`, which has the fix |
|---|---|---|
| Store simulation, seeds from 70,000 | Seed 79748 failed, which ended its range of 5,000 | 30,000 passed |
| Commit simulation, seeds 70,000 to 79,999 | Seed 78530 failed, which ended its range of 625 | All passed, with the test change of `cf56f89` |
| Faults on real processes | 264 passed, 48 of them with relays | 240 passed, 24 of them with relays |
| Storage nodes added, removed and killed under load | Passed | Passed, with a write gap of 5.9 s |
| Separate machines | Both runs at 20,000 rows/s passed, with no 54000 | The run at 50,000 rows/s passed |
| The scenario tests, the planted bugs, and the short scan | Passed | Only the store's planted bugs were repeated |

The 30-minute scan, 48 more faults with relays and one more run with shard moves used `9200552`. Later commits, from `1cc3507` on, are not covered.

### Seed 79748: the store lost an acknowledged write

1. A and B exclude C, and both are complete. C still runs and votes, but cannot rejoin, because it reaches only B.
2. A is cut off from both. B and C exclude A, which overwrites B's exclusion of C. A still claims to be complete.
3. B and C acknowledge a write.
4. B's disk is rolled back. It rejoins from A alone, since A votes and is complete. A and B then serve the old value.

Only one disk was bad, so this is inside the fault model. The exclusion checked that the partner had not excluded the leader, but not the
reverse. It now checks both, and the seed is a test. The price is that B and C serve nothing in step 2, until A returns. No shard moved in
this seed: the defect predates shard moves, and earlier runs of 10,000 seeds had missed it. One such run is therefore weak evidence for rare interleavings.

### Seed 78530: a defect of the test

A shutdown took over 10 s, and restarted its node during the last check. That check reused the old process's collector, whose monitor a
dead thread held. Each process now gets its own collector. The assertions, timeouts and faults are unchanged, and a second model-run review found the test as strict.

### Misses

- Commit p99 was 233 ms in the 10 s of a storage node's catch-up. In another run it was 233 and 217 ms around a storage node's partition, but
  396 ms in the 10 s before, when the nodes had just started. The causes were not isolated.
- An idle cluster exceeds 100 storage requests a second in some 30 s periods of the first 4 minutes, probably from the collection rounds.
  `FreshnessTest` runs no collector, so it cannot see that.
- After the power loss of all nodes, the read gap was 14.8 s, close to the limit of 15 s.

### Review of changed tests

| Change | Verdict |
|---|---|
| `prepareThreshold=2` (`97c1d75`) | As strict for the guarantees. Plain statements are now unnamed, so named ones are no longer tested under faults |
| Keepalive of 2 s with 30 probes | As strict: the probes last as long as the client's timeout |
| `PinReaderTest` counts from the observed eviction | As strict: it still checks both sides of the timeout, to 1 s. It now requires pins to last longer, which is the safe direction |
| The clients of `RealNodeLinearizabilityTest` moved to `RegisterLoad` | As strict: the same mix, keys and final read. 50 operations equal the former 100 clock ticks |
| A client skips a node that it cannot reach (`9a3d5f9`) | The same for a group of one node. Weaker for larger groups: a healthy node that refused new sessions would go unnoticed. Two of the five runs with relays on one machine preceded it |

### Review of new code

Reading the collector's handling of shared files, the shard handover, the relay's confirmations and the assembly of distributed writes found no defect.

`bench faults` has no DELETE, CLONE or RESTORE, so a temporary script compared three databases with an in-memory model after every statement. It ran
MERGE, UPDATE, DELETE, upserts, TRUNCATE, DROP, clones, restores and reads of past versions, with 2 to 10 s of retention and a group of three writing
nodes, while nodes were killed and paused. In 300 s on `9e0217e`, with 17 faults, 624 clones and restores and 360 distributed writes, all
12,993 comparisons agreed, and `verify` passed.

## Not covered

- The clients are paced, not open loop, so a gap is exact only to about 0.1 s and the latencies are not comparable with `bench mixed`.
- The workload has no DDL, no DELETE and no `SERIALIZABLE`, and none of the reference load's 2,000 dashboard connections.
- The exit code enforces a gap of 15 s. The targets of 2 s and 5 s, and the promptness of 57P03, must be read from the report.
- A failed read is excused in the whole group of a faulty node, also on its healthy nodes.
- The commit simulation never switches threads inside `collectGarbage`, which holds a monitor, except at its storage and network calls.
- Clocks were stepped, but did not run at different rates.
- Faults on real processes have not been run against S3, apart from `S3FailoverTest`.
