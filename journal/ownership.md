# Ownership and the commit path

## Problem

Each database needs exactly one node that orders its commits, a successor within seconds when that node dies, and no way
for an owner that was paused for 20 s to overwrite its successor. The only shared service is an object store with
conditional puts. The same path must carry 500-row ingest commits in a few milliseconds beside a bulk MERGE.

## What production systems do

From their documentation, source and issue trackers; nothing was reproduced.

| System | Who may write | How a stale writer is stopped | What we took |
|---|---|---|---|
| SingleStore workspaces, MotherDuck | One read-write attachment per database | Not published; we found no automatic move | The shape |
| Redshift data sharing | A producer owns; consumers write on their own compute | Table locks | The writer's group does the work |
| SlateDB | The latest opener | Higher epoch, then an empty object in the next log slot | The fence, and keeping it for good |
| BookKeeper | One writer per ledger | A durable fence flag; "fenced" means outcome unknown | Three outcomes of a commit |
| Neon | One attachment per tenant | A generation number in every key, so histories may fork | Never-reused names, for data files only |
| CockroachDB epoch leases | A lease per range, tied to one liveness record per node | The lease is checked when a command is applied | Renew per node, bind per database |
| Kubernetes leader election | A lock record | Nothing, by its own statement | Time silence on the observer's clock |
| Iceberg, Delta, DuckLake | Anyone, by compare-and-swap | Losers retry | Small writes inline in the log; not their table-level conflicts |
| Doris | Anyone, under a table lock | The lock id is checked at commit | A warning: delete bitmaps computed under that lock stall loads |

The common lesson is that a lease gives liveness and only storage gives safety: an owner can pause right after checking its
lease, so the commit write itself must be refusable.

## Decisions

### Keep fences instead of checking a floor after each put

Put-if-absent forgets deleted keys, so once the log is trimmed, a paused owner could fill an old slot and acknowledge it.
SlateDB reads a boundary object after each manifest put. That is a second round trip on every commit. If fences are never
deleted, the slot after an owner's last entry is always occupied, and a successful put needs no check. Candidates and
readers still check the floor, because a stale candidate's slot may have held an ordinary entry.

The same argument makes each successful put a head confirmation on the owner's node.

### One topology object instead of a lease object per database

With an object per lease, a failover of 40 databases is 40 conditional writes, and a watcher must poll leases or be told
which ones its node holds. With nodes, databases and leases in one object, an eviction is one atomic write, and each node
polls 64 bytes once a second. An idle cluster of 6 nodes and 40 databases makes 54 storage requests a second, none of
them per database. The cost is that every change rewrites the object, about 200 bytes per node and database, and that
changes are serial. That suits a thousand databases, not a million; see [metadata scale](metadata-scale.md).

### Decide unknown outcomes from the log, not from a table of transaction ids

The starting design had the owner deduplicate retries, with ids kept in checkpoints. At 20,000 commits a second, one minute
of ids is 1.2 million entries in every checkpoint, to serve a rare event. It also leaves a hole: if a retry is refused and
the delayed original arrives afterwards, the client has been told "not applied" about something that is then applied.

Instead an id names its epoch and start version, and a writer never resends an attempt. It obtains a barrier, which is the
next fence or the owner's answer to an abort, and searches the log up to it. A commit pays 9 bytes for its nonce. The price
is that the log is retained for only 2 minutes, so the node that reports 40003 goes on deciding that attempt and stores the
outcome as an object of its own.

### Do not send a write to the successor of a silent owner

"Writes without an owner are refused promptly" cannot hold for a write that a paused owner has already received: until the
fence, that owner may wake and commit it. Answering 40003 after a second would be prompt, but would turn every failover
into lookups for the client. Asking the owner whether it is alive only narrows the window
(see the next section). So such a write waits for the fence. The first version then sent it to the successor, which is a silent queue
of 3 to 5 s; now it gets 57P03.

### Ping before sending to an owner that has been quiet

The first version noticed silence only through a write's own timeout, separately for each database. For 1.5 s after its first
unanswered write a database kept sending, and all those writes waited for the fence.

| Option | Verdict |
|---|---|
| A shorter write timeout, such as 100 ms | A slow put or a collector's pause would refuse writes that would have succeeded |
| Refuse once the owner's heartbeat is late | A storage read, 0.5 s of resolution, and blind to a partition between the two nodes |
| Ping before every write | One more round trip for every commit |
| **Ping if the node has not responded for 25 ms; hold the write meanwhile, and refuse it only if the ping times out** | Chosen |

Holding is what separates the two goals. A held write has not been sent, so it can still be refused, and a pause of under 1 s
costs only its own length. An event loop answers the ping, so a long commit queue does not look like silence. The cost is one
round trip for a write on a connection that has been idle for 25 ms; it was not measured by itself, and the 25 ms were not tuned.

On separate virtual machines, with 40 databases and 92 writers in three groups, the 57P03 replies of one run were:

| Fault of the owner, 8 to 10 s | Under 150 ms | Up to 1.5 s | Slower |
|---|---|---|---|
| Paused | 843 | 41 | 16 |
| Peers cannot send to it | 2,750 | 71 | 21 |
| Cut off from all nodes | 672 | 37 | 51 |
| It cannot send to storage | 0 | 1 | 91 |

A third of the writers were connected to the faulty node itself, and their replies are included. The last row is not improved: that
owner answers pings, so every writer had sent a write, and with two writers a database most of those are in a put whose outcome only
the fence decides. The old build was not run beside this one.

### A placeholder decides a batch that full storage refused

Two replicas that refuse a put for lack of space do not prove that the third did not accept it, so the owner cannot just
answer 53100. It used to repeat the put until it was evicted, and its successor could not write a fence either. Now it
competes with its own put: a placeholder of a few bytes, for which the store keeps a reserve, goes into the same slot, and
whichever is there decides the batch. This is the only case in which one owner writes two contents to a slot, so either
could refill the slot after a trim. The owner therefore checks the floor on this path, and so does a lookup that finds its
transaction.

### Failure detection needs more than a heartbeat

- A refused connection skips the timeout, which makes kill -9 fast.
- A watcher restarts its timer after a gap in its own reads. Otherwise a storage outage would expire every lease at once.
- A node that renews but that peers cannot reach is evicted only if a second node agrees. Without the witness, one isolated
  watcher would evict every node that it watches.
- A node stops renewing while a manifest put is stuck. The first version applied that only to a running commit loop, so the
  evicted node rejoined, took the lease back, failed to write its fence, and kept renewing. Its test passed because it
  finished before the return. Takeovers now count too, unless the cause is a damaged log, which would fail on every node.

### No pipelining

One put is in flight, and the next batch is validated after it. Overlapping the two would save the validation time, and
would need rollback of states that are not durable. In a profile of the runs below, the commit loop used under a tenth of
a core on average, so this was not built.

## Measurements

All on one 32-core machine that other builds were using, so tails are noisy.

Commit layer alone (staging, commit, no SQL): three storage processes with fsync, four compute nodes in a fourth process,
a two-column table with a primary key, runs of 4 to 5 s, load average about 15. Two runs, as p50 / p99 ms from the
scheduled start:

| Load | Run 1 | Run 2 |
|---|---|---|
| Floor: a bare 8 KB put-if-absent, 100/s | 3.7 / 5.4 | 2.5 / 6.9 |
| 500 rows on the owner's node, 100/s | 3.5 / 8.8 | 3.2 / 4.5 |
| 500 rows from another node, 100/s | 4.5 / 7.3 | 3.8 / 5.2 |
| 500 rows on the owner's node, 1,000/s | 3.1 / 17.2 | 3.2 / 6.0 |
| 500 rows, 100/s, while another node writes 2 million rows across their key range | 3.5 / 15.5 | 3.0 / 6.4 |
| Single rows from 256 closed-loop clients on four nodes | 32,500/s, p99 17 ms | 20,300/s, p99 132 ms |

A commit costs the storage write plus under 1 ms, and the hop to a remote owner adds 0.6 to 1 ms. The cause of the 132 ms
tail was not isolated.

Real processes through pgjdbc, 40 databases with one writer each at up to 50 commits/s, load average 65 to 140:

| | |
|---|---|
| A commit becomes visible in another group | p50 1.3 ms, p99 8.2 ms |
| All 40 accept writes after kill -9 of their owner | 2.3, 1.6 and 0.8 s |
| After SIGSTOP | 4.0, 3.4 and 3.8 s |
| Acknowledged rows lost, or refused rows applied | 0 of 189,154 |

The slow takeovers spent their time between the eviction and the fences, and the guess was replay: with a checkpoint every
1,000 entries, 40 lightly written databases leave up to 40,000 entries to read. So a checkpoint now comes from 100 entries
on if the tail is small enough to make it cheap. On the real cluster that changed nothing (kill -9: 0.6 and 0.7 s before,
0.8 s after). The successor there was the maintenance node, which already follows every database, so the 2.3 s above more
likely came from the overloaded machine. The change matters for a successor that follows none of them. With 40 databases
of 600 entries each, alternating runs at a load average of about 45 gave:

| From eviction to 40 writable databases | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Checkpoint every 1,000 entries | 1.9 s | 2.6 s | 1.6 s |
| Early checkpoints | 0.4 s | 1.9 s | 0.4 s |

Three later runs of the kill -9 test, on 16 cores at a load average of 45 to 50, took 0.66, 0.56 and 0.83 s. The eviction came
after 0.34 to 0.43 s, because one check sends the ping that is refused and only the next acts on it. The 2.3 s did not
recur, so nothing was changed.

## Deterministic simulation

The first random fault test ran real threads, so its seed fixed the faults but not the interleaving. It is replaced by a
simulation of the production classes. The code blocks and uses threads, which left three ways to control it:

| Option | Why not |
|---|---|
| Rewrite it as state machines | A rewrite of working code, and harder to read |
| Inject a clock, executors, timed waits and random numbers | Hooks in four modules, and a switch is possible only where a thread blocks |
| **Rewrite the bytecode in a test class loader** | Chosen |

The loader redirects about twenty library methods and replaces the RPC and Parquet classes. All threads are virtual threads
on one seeded scheduler, which needs a private JDK constructor. Every instance method of the commit and collection code
starts with a preemption point, which may suspend the thread or pause its process for up to 12 s. The commit path is
unchanged.

What broke determinism or would have:

- The JVM wakes a virtual thread that waits for a monitor from a thread of its own. So no thread is preempted while a frame
  may hold one, and Caffeine's loader, which holds one during a storage read, is replaced. That was not enough in about one
  seed of a thousand, apparently because a thread inside a monitor waited for the lock of a preempted one. Methods that take a
  lock are now exempt too.
- A `HashMap` keyed by a record that contains an enum iterates by identity hash.
- The nonce counter was static and survived from one run to the next. The test that repeats a seed in a new class loader
  found it.

The first 220 seeds had five failures, all of which went away when the write of pins became conditional (see
[garbage collection](garbage-collection.md)). Seeds 0 to 9,999 then had two:

- A deposed owner received a commit from a writer that had already read the successor's log but not the new topology. The
  table's change count happened to be equal in both histories, so validation was skipped and applying the commit failed with
  an internal error. Nothing could become durable behind the fence. An owner now refuses a writer that is ahead of it.
- A node forgot the replica of a dropped database just before a session pinned it, so that pin was never published and
  the scan got 72000. The session now checks the topology after it has pinned.

No seed lost a commit or returned a wrong snapshot. With both fixes, seeds 0 to 9,999 passed, in about 7 minutes on 8
shared cores.

The simulation's own test plants four bugs by changing what a storage request does, and requires that the failing seed
passes without the bug. In 30 seeds each, an overwritten fence was found 12 times, an acknowledgement before durability 9
times, ignored pins 30 times, and trimmed fences twice.

## Do the directed tests catch bugs?

Each of these changes was made to the source by itself, and failed the named tests.

| Planted bug | Caught by |
|---|---|
| The owner overwrites an occupied slot (no fence) | `FencingTest` |
| Acknowledgement before the put | `FencingTest` |
| Trimming deletes fences | `FencingTest` |
| Readers ignore the floor | `FencingTest` |
| The owner forgets aborts | `UnknownOutcomeTest` |
| A confirmation counts from its response | `FreshnessTest` |
| The collector ignores pins | `GarbageCollectionTest` |
| The owner ignores revoked upload leases | `GarbageCollectionTest` |

## Other systems' bugs as tests

| Reported in | Scenario | Test |
|---|---|---|
| SlateDB 352, 1622 | The owner wakes after a takeover and a trim | `FencingTest.ownerThatWakes...` |
| SlateDB 1682, 1718 | The second owner pauses around its fence or in replay while a third takes over | `FencingTest.candidateThat...` |
| SlateDB RFC 0029 | Collection between upload and commit | `GarbageCollectionTest.keepsTheFilesOfASlowUpload`, `refusesAnUpload...` |
| AWS SDK for Java 6580, Hudi 14373 | A conditional put meets its own earlier write | `UnknownOutcomeTest.recognizesItsOwnWrites...` |
| ClickHouse 112081, Iceberg 2328 | A commit's response is lost | `UnknownOutcomeTest.appliesACommitOnce...`, `findsACommit...` |
| Iceberg 3717 | A commit arrives after the check for it | `UnknownOutcomeTest.refusesADelayedRequest...`, `looksUpATransaction...` |
| arrow-rs-object-store 852 | A put fails with nothing written | `UnknownOutcomeTest.repeatsAPut...`, `S3ObjectStoreTest.repeatsWriteAfterConflict` |
| MinIO 21603 | A conditional put or read without a quorum is an error, never "absent" | `StorageFaultTest.failsWithoutAQuorum...`, `StoreSimulationTest` |
| SeaweedFS 8800, RustFS 1659 | Creates of one key race through different nodes | `ObjectStoreContract.choosesOneWinner...`, `StoreSimulationTest`. Storage nodes do not forward requests, so the racers are clients |
| BookKeeper 2614 | A fence misses one replica, and the old write arrives late | `StoreSimulationTest`: a fence is a put-if-absent, and each key stays linearizable under lost and late messages. `CommitSimulationTest` delivers old puts after fences |
| BookKeeper 6a94e45c6b | A storage node forgets a fence at a restart | `StorageFaultTest.keepsASlotOccupied...`, `StoreSimulationTest` |
| Neon 5878, 4326 | A delete is held across a failover; a collector stops before deleting | `GarbageCollectionTest.reclaimsFilesThatACrashedCollectorLeft...` |
| GreptimeDB 3633, Doris 39018 | Failover during compaction; a slow result returns after a newer one | `GarbageCollectionTest.discardsACompaction...` |
| CockroachDB 81100 | The owner hangs with open sockets | `FailoverTest.replacesAPausedOwner...` |
| CockroachDB epoch leases | The owner renews but cannot commit, or cannot be reached | `FailoverTest.replacesAnOwnerThat...` |
| CockroachDB 41162 | The catalog fails, and all leases lapse together | `FailoverTest.keepsAllLeasesThroughAStorageOutage` |
| CockroachDB advisory 131639 | Many transfers to a node with a slow disk | `FailoverTest.transfersOwnershipManyTimes...` |
| Doris 40431 | Compaction under constant upserts | `GarbageCollectionTest.levelsOff...` |
| client-go 1155, 1289 | A node that lost its lease competes again; release hands over | `FailoverTest.replacesAPausedOwner...`, `handsOverAtShutdown...` |

The table covers 21 reported scenarios; the rows of Neon and of GreptimeDB and Doris hold two each.

## Further scenarios

| Scenario | Test |
|---|---|
| An owner that is paused across a takeover, commits and a trim with zero retention acknowledges nothing that is lost | `FencingTest.ownerThatWakes...`, `CommitSimulationTest` |
| A DELETE of a transaction that was open across compaction and expiry is applied or aborted | `GarbageCollectionTest.appliesADeleteThatWasStaged...`, `abortsADeleteOfAReplacedRow...` |
| A slow upload commits whole or is refused | `GarbageCollectionTest.keepsTheFilesOfASlowUpload`, `refusesAnUpload...` |
| A failed or partial listing deletes no live object | `GarbageCollectionTest.deletesNothingLive...` |
| Two bulk writers that insert the same absent key leave one row | `CommitOrderTest.leavesOneRowWhen...`; through MERGE, `IsolationTest.leavesOneRowWhenTwoMerges...` |
| Compaction finishes under constant upserts and resurrects nothing | `GarbageCollectionTest.levelsOff...`, `CommitSimulationTest` |
| A paused owner of a dropped and recreated database commits nothing | `FencingTest.pausedOwnerOfADropped...` |
| With one storage node dead for good, the other two restart in turn | `StorageFaultTest.restartsTwoNodesInTurnWhileThirdIsDead` |

## Slow owners, and nodes without storage

An owner whose link was limited to 20 Mbit/s kept its databases for 25 s: each put took under the 2 s that count as a stall. An owner that had
lost storage made each write wait 5 s for its own storage request, even 20 s into the fault.

| Option for a slow owner | Outcome |
|---|---|
| A lower stall timeout | Leases would rotate whenever storage itself is slow |
| The watcher compares the owner's put times with its own probe | The log and the probe may be on different shards, and differ in size |
| Owner and watcher time the same write of 256 KiB | Chosen. It costs nothing until two puts in a row take over 100 ms. The slow node keeps probing, which tells when it may take the leases back |

For a node without storage, a deadline shared by the waiters of each refresh would miss idle databases, the access policy and counters. A circuit
breaker around the whole store covers them all. It counts timer ticks and not elapsed time, so that a paused process does not open it on waking.

## Overload that looked like a failure

At 12x on saturated links, a working owner was evicted as unreachable. Each pair of nodes had one connection, so pings and commit responses
waited behind up to 64 MiB of pushed entries, and a ping timed out after 0.5 s. The runs below used 8-core virtual machines, with `85ce54b` as the old build.

| Fault | Change | Old | New |
|---|---|---|---|
| Four followers share 60 Mbit/s for 90 s, at 1x | Three connections: control, commits and subscriptions. A late ping response counts | The owner was evicted twice, and followers three times, as unreachable | No such eviction |
| The owner has 20 Mbit/s, at 1x | Ping responses report the running probe, since heartbeats waited behind the slow puts | Handover after 6.4 and 5.7 s | 3.8 and 2.4 s |
| Total packet loss moves between two storage nodes, after 7, 14 and 8 s | `TCP_USER_TIMEOUT` of 4 s. The cause was retransmission backoff | Write gaps of 4.9 s, and 10.4 s over the last two moves | 2.1, 1.9 and 2.1 s |

- In the first row, both builds evicted followers whose heartbeats did not reach storage. They held no lease.
- A commit response can now overtake its entry. `bench commits` had 11,700, 12,300 and 5,000 commits/s on three machines, against 10,500, 11,200 and 5,500 with a shared connection.
- A probe also waits behind an overloaded owner's own puts. So the owner reports at most the time in which it commits 256 KiB. Only a unit test covers this.
- A lower limit on a connection's silence was rejected: it would end every long call to a briefly paused peer.

An owner without storage held its commits for the whole resolution timeout. Reporting 40003 as soon as storage is lost would be safe, but would
turn each short outage of all storage into unknown outcomes. Instead the node asks its successor, which has the fence and the log, and gives up
early only if its peers are silent too. `UnknownOutcomeTest` covers the three results; the time was not measured on real processes.
