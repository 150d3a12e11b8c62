# Fault testing from the outside

## Problem

The simulations test the store and the commit protocol apart from each other, without SQL, real disks or real
processes. A client meets all layers together: the retries of the engine, the caches of two executors, process start-up and
the kernel's behaviour on a full disk. So a separate check, written from the promises and not from the code, records what
clients send and receive, and tests that record. [The guarantees page](../docs/concepts/guarantees.md) has the current results.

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

## Figures of the final check

These are from the builds named under [Final check](#final-check), without witnesses.

### Separate machines

Three storage nodes, four compute nodes and the client each had a 4-core virtual machine, with a round trip of about 3 ms. Processor
speeds differ by up to 2x between these machines. Three runs of `bench faults --cluster-file` with 40 databases took 250 to 330 s each, and also
checked 232,000 operations on the store. One of the runs at 20,000 rows a second had two more dashboard nodes, and so a relay. From the last third
of the first run on, the clocks were up to 5 hours apart.

| Fault | Write gap at 20,000 ingested rows/s, s | At 50,000 |
|---|---|---|
| `kill -9` of the owner | | 1.4, 0.8 |
| Power loss of the owner | 1.6 | |
| The owner is paused for 10 s | 4.3 | 3.9 |
| The owner is cut off from all nodes | 3.9 | 3.3 |
| One way: the owner cannot send to storage, or its peers cannot send to it | 3.6, 3.9 | |
| The owner and a storage node are cut off together | 3.5 | |
| The owner loses 15% of its packets, with duplicates and reordering | 0.7 | |
| A storage node is cut off, loses power, or is limited to 20 disk operations a second | Under 0.5 | Under 0.5 |
| Clocks are stepped by -3 to +2 hours | Under 0.5 | |
| All storage disks are full for 8 s | About 8; 1,069 writes got 53100, each within 0.1 s | |
| Power loss of all nodes, including the restart | 11.3 | 10.6, and then 2.5 |

Of 8,251 refusals with 57P03, 293 took over 1.5 s. All of those fell in a pause or partition of the owner, when
[a write that was already sent](../docs/internals/ownership.md#writes-during-a-failover) must wait for the takeover.

At 50,000 rows a second, a storage node lost power and returned 15 s later. Over those 30 s, the p99 of COPY and INSERT was 40 ms. In the 10 s
of its catch-up it was 233 ms, which misses the target of 200 ms.

### One machine

Ten runs of `bench faults --dir` with the default load checked 240 faults, 20 of each kind, and 660,000 operations on the store. Nine
clusters had a 4-core virtual machine and four compute nodes. The tenth had 8 cores and groups of two and three nodes, with relays and a
distributed MERGE. All had 30 s of retention and no optimizing compiler. No read failed in a group that the fault had not hit, and `verify`
found no problem afterwards.

| Fault | Longest write gap, s |
|---|---|
| The owner is killed, alone or with a storage node | 1.5 |
| The owner is paused | 4.0 |
| The owner gets SIGTERM | 0.8 |
| A random compute node, which may be the owner, is killed or paused | 3.3 |
| A storage node is killed or paused | 1.4 |
| A storage node returns with an empty or old disk | 2.0 |
| Two storage nodes are paused for 19 s | 19.5 |
| All nodes are killed, and restarted up to 7 s later | 28.7 |

In three further runs, three storage nodes were added and two removed under that load, and two were killed meanwhile. One kill hit a
[shard move](../docs/operations/shards.md#the-shard-map) that had only two voters, and writes stopped for 5.9 s, until that node returned.

Seeds 70,000 to 99,999 of the store's simulation pass, as do seeds 70,000 to 79,999 of the commit simulation. On an 8-core virtual machine, 5,000 seeds take about
1.5 minutes and 5 to 10 minutes.

The 30-minute form of `LongScanTest` passed on an 8-core virtual machine, with two tables of 10 million rows, a cache of 20 MB and a pause of 180 s.

### Freshness

A local cluster on a shared 32-core machine had 40 databases, and each of the five groups besides the owner's had a session on each database.

| Measure | Result |
|---|---|
| From the acknowledgement of a commit until all five groups have read it; 1,000 commits, two runs | p50 7 ms, p99 21 and 24 ms |
| Requests a second at each storage node, at 189 and at 12,333 queries a second | 261 and 287 |
| The same without load | 69; up to 150 for parts of the first 4 minutes after the last write |

## Check with witnesses

Since `9e5e6f6` the store gained witnesses and a circuit breaker, and the commit path gained transaction catch-up, point writes, concurrent flushes and the eviction of a slow owner.
The check was repeated independently of those changes, with 4-core storage machines and the baseline profile. The write gap was 0.9 s after a kill of the owner and
3.5 s in a pause. After a power loss of all machines it was 14.9 and 15.1 s, and the read gap 17.4 and 16.3 s.

| Run on separate machines, `f9b37ac` | Faults | `bench mixed` | `bench faults` |
|---|---|---|---|
| 1 | A partition that moves over the storage nodes; power loss of two and of three; a slow, a cut-off and a killed owner | 766,965 answers, all right | 262,277 checks passed |
| 2 | A killed and a paused owner; a moving partition of the owner with a storage node; power loss of all; an empty disk during a failover | 673,671 answers, 179 reported as wrong | 2 of 236,056 checks failed |
| 3 | As run 2, and the moving partition of run 1; with a corrected client | 630,839 answers, all right | 4 of 218,085 checks failed |

Each table had 5 million rows at the start. The MERGE of `mixed` took under 2 s, so it was mostly the repeated MERGEs of `bench faults` that met the faults.

The store simulation used consecutive seeds from 50,000,000 on `f9b37ac` and from 60,000,000 on `e505afe`. The commit simulation used eight ranges, 10,000 apart, from 1,000,000 and from 3,000,000.
`bench faults --dir` used the seeds 100, 101, 200 and 201, the last two with a second dashboard node and without `science` and `dev`; and on `e505afe` 2300, 2400 and 2500.

### Failed checks

**179 scan answers in run 2.** The report keeps one example for each shape, and both said that over 30 commits had no known order. The longest COPY took 70 s.
The first guess, a half-open socket, was wrong: a thread dump 30 s after the kill showed no thread in a COPY, and ten sleeping in `Commit.repeatInsert`.
`Client` reconnected only if the driver reported the connection as closed, which it evidently does not after an I/O error in COPY. Those inserts were never resolved.
Run 3 used a client that aborts its connection after any error of class 08, and decided every answer. The 179 answers themselves remain unchecked. The correction came after `e505afe`.

**Gaps above 15 s after the power loss of all machines**, in runs 2 and 3. In run 2, storage was up 7 s after the fault and `ingest` after 11 s. `science` and `dev`, which share a machine with two more
nodes, were up after 23 s, of which `CacheWarmer` took 11 and 10 s with the SQL port closed. The final check, without warming and with a machine for each node, had measured 14.8 s. After `e505afe`, the wait was cut to 3 s; the run was not repeated.

### Missed targets

- A moving partition should cost at most 5 s, and took 5.9, 5.0, 4.7, 3.5 and 2.2 s. In the worst case the returning node began its rejoin 5 s after its links were back.
  TCP's retransmission backoff is an untested suspect; the simulation does not model it.
- A slow owner should hand over within 5 s, and took 8 s.
- In run 1, dashboards had a p99 of 606 ms and a maximum of 1.1 s in the 20 s before the MERGE, of which only the last second had a fault. The cause was not isolated. Runs 2 and 3, on warm processes, had 9 and 10 ms.

### Review of the changed simulations

| Change | Verdict |
|---|---|
| `ExclusionScenarioTest` replaces seed 79748 (`8285380`) | As strict. With the condition of `2c1e356` removed, one of its three cases fails. Seeds 0 to 9,999 all pass with that defect, so the scenario must stay |
| The store simulation's faults and workload | As strict: every old fault and assertion remains, progress is now asserted, and all nine planted bugs are found. Only a quarter of the seeds lack witnesses, and half replace 80% of their faults by moving outages, so the old mix needs eight times as many seeds |
| The commit simulation writes real Parquet files, and runs 30 seeds instead of 20 | Stricter. All four planted bugs are found |
| Its `ClusterClock` follows the simulated ticker | As strict. All nodes agree on the time, so skew is not simulated |
| It empties a node's cache at each start (`d751ef4`) | As strict as before, but production now keeps the cache, which the simulation does not cover. A temporary variant that kept it across restarts passed seeds 2,000,000 to 2,000,299 |
| `bench faults` does not count the witness as a compute node | As strict. Only `KILL_ALL` hits the witness |

## Check with the realistic profile

Since the last check, tails are decoded lazily, segments share key filters, the topology is split, bulk statements catch up, and `VACUUM FULL` and backups exist.
A model-run checker that wrote none of that repeated the check. [Guarantees](../docs/concepts/guarantees.md#results) has the machines and the gaps.

### A model client

`bench faults` has no DELETE and few column types, so a temporary client ran beside it and `bench mixed`. Three writers shared one table with random keys and
text, numeric, `jsonb`, date and NULL values. Each kept an exact model of its own keys, and sent each statement to a random group: COPY of up to 60,000 rows, INSERT,
upserts, MERGE, bulk and point UPDATE and DELETE, and batches with one duplicate key, which a false negative of a key filter would accept. After each statement, a new
session in a random group had to return the model's sums and up to 20 whole rows. Meanwhile two clients incremented another column of the same rows, `VACUUM FULL` ran
with pauses of 8 s, and a transaction read a column for the first time 80 s after its snapshot, with 30 s of retention.

### Runs on separate machines

| Run | Faults | `bench mixed` | `bench faults` | Model client |
|---|---|---|---|---|
| Rehearsal, `85b2c23`, 2 million rows, 80 s | Power loss of all | 133,844 answers right; others were not checked within 60 s | 77 of 102,041 checks failed, on gaps of up to 29.7 s | 88 comparisons agreed |
| 1, `830e9cf`, 10 million rows, 400 s | Power loss of a storage node; a killed and a paused owner; two moving partitions; clock steps; an empty disk during a failover; a slow owner | 900,480 answers, all right | 1,031,311 checks passed | 1,358 comparisons agreed; 103 duplicates refused, 22 `VACUUM FULL` |
| 2, `be10ebd`, 5 million rows, 270 s | A killed owner; an owner paused during the MERGE; power loss of two storage nodes, and of all machines | 608,392 answers, all right | 77 of 567,174 checks failed, on gaps of up to 29.8 s | 430 comparisons agreed; 32 duplicates refused, 6 `VACUUM FULL` |

Every reconciliation was exact. In the rehearsal, the MERGE lost its connection, and its unknown outcome probably delayed the checks.

Eight backups ran during run 1, through all faults but the first, and took 16 to 40 s. The first, fifth and last were restored and passed `verify`. For each of the model's
writers, they held a state that it had logged, and none older than the start of the backup. The first copied 560 MB in 40 s across the owner's kill.
Its snapshot of that database was about 20 s later than the command, so a backup's name is only a lower bound on its time.

### Processes and simulation

`bench faults --dir` passed with the seeds 5701, 5702, 5801 and 5802 on `830e9cf`, and 5703 and 5803 on `2299494`. Fault 10 of seed 5701, a kill of a compute node,
had a write gap of 4.3 s, whose cause was not isolated. The commit simulation used ranges 10,000 apart: from 57,010,000 and 58,010,000 on `85b2c23`, from 57,510,000 and
58,510,000 on `2299494`, and from 53,010,000, 54,010,000 and 56,010,000 on `be10ebd`, where it was stopped after 669 seeds. The store simulation was not repeated.

### Floods

On `2299494`, one run each, with the owner confined to 4 cores and `etl` to one. `etl` committed 100 rows a second, open loop.

| Flood in the owner's group | `etl` p99, ms | Dashboards p99, ms | The owner group's own ingest p99, ms |
|---|---|---|---|
| None | 45 | 17 | 37 |
| 1,000 clients of single-row commits | 53 | 49 | 72 |
| 100 self-joins | 64 | 8 | 71 |
| 20 COPY statements of 2 million rows | 101 | 16 | 500 |
| 500 clients of 500-row COPY statements, 1.6 million rows/s for 30 s | 70 to 74 in each 10 s | 13 | |

The last row is from a temporary client, without the reference load; its dashboards were 100 counts a second. No flood was refused, so these runs show isolation but not the retry signal.

### Availability misses

None of these is fixed.

**Power loss of all machines** still exceeds 15 s, so limiting the cache warming to 3 s was not enough. In run 2, the machines lost power one after another:

| Seconds after the first power loss | Event |
|---|---|
| 8.4 | All processes have been restarted |
| 12.9 | Storage votes |
| 15.5 | `ingest` owns all 42 databases |
| 16.2, 16.7 | `ingest` and `dashboards` accept clients |
| 21 to 22 | `etl`, `science` and `dev` accept clients. They share 8 cores with `maintenance` and a witness, and warm their caches for 16 to 43 s |
| 29 to 37 | Those three answer the model client's first read |
| About 45 | The dashboards' responses exceed their request rate. Opening the 2,000 connections took 37 s at the start of the run too, 32 at a time |
| About 70 | Their backlog is gone |

**The return of a second storage node stopped the store for 7.1 s.** Nodes 0 and 1 lost power. Node 0 returned and paired with node 2, but had not completed the exclusion
of node 1 when that began its rejoin 16 s later. Node 0's membership task then logged a read timeout of 5 s, and rejoined 1.6 s later. The likely cause, not confirmed by a test, is
that node 1's fence stopped node 0's votes while that task was reading in `MembershipMonitor.excludeNode`, so it could not start its own rejoin until the timeout.

**Smaller misses.** A moving partition took 5.2 s and a pause of the owner 5.1 s, against 5 s. One kill of the owner took about 2.4 s against 2 s; 1.1 s of that preceded
the recording. An owner limited to 20 Mbit/s was evicted after 5.5 s, against 5 s.

## Not covered

- The clients are paced, not open loop, so a gap is exact only to about 0.1 s and the latencies are not comparable with `bench mixed`.
- `bench faults` has no DDL, no DELETE and no `SERIALIZABLE`. Only temporary clients sent DELETE and TRUNCATE under faults.
- The exit code enforces a gap of 15 s. The targets of 2 s and 5 s, and the promptness of 57P03, must be read from the report.
- A failed read is excused in the whole group of a faulty node, also on its healthy nodes.
- The commit simulation never switches threads inside `collectGarbage`, which holds a monitor, except at its storage and network calls.
- Clocks were stepped, but did not run at different rates.
- Faults on real processes have not been run against S3, apart from `S3FailoverTest`.
