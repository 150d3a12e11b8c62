# Many nodes, databases and files

## Problem

No component's load may grow with nodes times databases, and a table may have a million files. Reading the code gave this list
before anything was measured. The current figures and their method are in [scaling](../docs/operations/scaling.md).

| Work | Grew with | Now |
|---|---|---|
| An owner's pushes; head checks in storage | Nodes that follow a database | Groups |
| Pruning, in both executors | Files, for each query | Selected files, and the logarithm of the rest |
| Compaction planning | Files, ten times a second | Segments that changed since nothing was due |
| A collection round | Files, two or three times | Segments that changed |
| A checkpoint | Files; and a new owner uploaded every chunk again | Changed chunks, and the root's list of all |
| Assigning maintenance and balancing leases, on every node | Nodes times databases, up to ten times a second | The same, once for each topology |
| Ranking watchers, on every node | The square of the nodes, for each topology | One sort of the nodes |
| Maintenance nodes reading heartbeats | Maintenance nodes times owners | The owners of their own databases |
| Publishing pins | Followed databases, every 2 s | 20 entries a second, up to 600 databases |

## The relay

| Choice | Reason |
|---|---|
| One relay for each group and database, not for each group | With N nodes and D databases, a node relays D/N databases to N nodes |
| The relay follows the database itself | A stateless forwarder would have no version to confirm |
| It forwards before it applies | A slow apply, such as a delete file's, would delay the group |
| A relayed confirmation counts as 1 s older than its request | No clock value crosses the network, and the relay's own confirmation can be shared for that second |
| Strong reads go to storage | They are shared on each node already, and would otherwise wait for a paused relay |
| A relayed push is marked and never forwarded | Two nodes with different topologies may each take the other for the relay |
| A failure sends the subscriber to the owner, not to a second relay | That path exists anyway, and eviction chooses the next relay within seconds |
| One level | The largest group measured has 40 nodes |

The alternatives were not built, and no run compared the owner's CPU with and without relays. The subscription counts show the
effect:

| Load on 100 machines | Subscriptions in all | At owners, for each database |
|---|---|---|
| 6 readers in each group, and 10 for each other database | 991 | 5.9 |
| 18 and 20 | 1,589 | 6.7 |

The commit simulation got a third `ingest` node, so that a relay always exists. Seeds 0 to 999 passed. Three planted bugs:

| Bug | Found by |
|---|---|
| The relay answers from any old confirmation | 2 of 200 seeds |
| The subscriber does not wait for the confirmed version | 10 of 200 seeds |
| The subscriber counts the confirmation from its request | No seed of 200. `RelayTest` finds it |

The changed schedule also exposed an unrelated bug at seed 0: the file cache's eviction took from an empty queue when the
downloads in flight alone exceeded its capacity.

## The index over file bounds

Segments already formed a persistent treap by row id, with key ranges in its nodes. A subtree of 16 or more files now also has
the union of their statistics. The pruning predicate is monotone in the bounds, so the same one tests a subtree and a file.

- Unions are computed for one column at first use. Computing them at each commit would put 12 columns on the commit path.
- Building them decodes one column of each file and keeps nothing. The per-file cache would have kept all columns of a million files.
- A change of deletion masks passes the union on to the new node, so hot upserts invalidate nothing.
- An interval tree for each column would also serve columns that do not follow commit order. It was not built: the files of such a
  column mostly span its whole range.

The local executor had its own test, for integer ranges only. Both now use `FilePruner`, so the local one also prunes by text,
`IN` and `OR`.

One run of the benchmark on the code before these changes:

| 1 million files | Before | After, five runs |
|---|---|---|
| Commit p50 / p99, ms | 3.2 / 8.8 | 2.7 to 3.2 / 4.5 to 193 |
| First range query | 0.44 s | 1.3 to 2.2 s |
| Range query at 50 a second, p50 | 9.9 s, with a growing backlog | 2.5 to 3.1 ms |

The guess that the linear background work would slow commits was wrong on 8 cores: it ran on other threads and other nodes. The
old run was stopped during its text queries, so there is no old takeover time, and the changes to checkpoints, compaction and
collection were not measured one by one. The first query got slower. The 193 ms came from a stall of at most 317 ms about 20 s after
the load. A run with GC logs did not repeat it, and its cause is unknown.

A successor's commit p99 is 0.3 to 0.8 s in its first 15 s. The first 15 s of an empty cluster show 0.25 to 0.5 s, so most of that
is a cold JVM.

The benchmark's first version gave its files real sizes. They were announced, and the owner tried to download a million key indexes
that did not exist.

## 1,000 databases

Commits and idle load needed no change. For a few minutes after all 1,000 were written, the collector's rounds cause 320 to 760
requests a second.

The failure was in a planned move. A node that took back 1,000 leases replayed the logs one after another, for up to 19 s, and then moved
all leases at once. The fences took 1.5 s, writers wait 0.5 s, and the benchmark got 57P03. Leases now move 16 at a time. A stopping
node had the same flaw, since its successor loaded the logs only after the leases had moved. It now asks its watcher to take them
first.

## 100 machines

1. **Start.** Of 93 nodes that registered at once, two timed out on the contended topology object and exited. Registration is now
   retried, and all 93 started within 7 s.
2. **Idle traffic.** The topology poll asks for 64 bytes, but the store sent an inline object whole and the client cut it. That was
   nodes times (nodes plus databases) bytes a second. Replicas now cut it. An idle node's input fell from 57 to about 35 KB/s, and
   the storage nodes' output from 5.3 to 3.2 MB/s. The two builds also differ in other changes.
3. **Owners of 1 core.** The `ingest` nodes also served readers, and about half of each core went to the network tunnel. With 18
   readers a group they were 90 to 100% busy, 175 writes got 57P03, and one database had no commit for 12.9 s. With 6 readers, 62 writes got
   57P03; those examined came when an owner had not answered for 1 s. No answer was wrong.
4. **A cascade of pauses.** On those nodes, the fault script paused four owners within 13 s, some just after they had inherited
   leases. The longest gap was 7.6 s, and no answer was wrong.
5. **Owners of 4 cores.** No refusal without a fault. These are the runs in the documentation. The four joining nodes registered
   11 to 17 s before the recording began, and took their leases during it. In another run, two nodes registered during the recording,
   without a refusal.

Left open at that time:

- **The collector is the first limit.** It warned about a database that had been dropped 75 s earlier, so one round took at least
  that long. The benchmark drops its 40 databases before each run, which added to the round. Eight deletes in flight at about 10 ms
  each would match the 900 entries a second that the load wrote. Rounds should be assigned by database, as compaction is, and
  run concurrently.
- **Balancing can starve.** After four nodes joined, no lease moved to them for about 2 minutes. The probable cause is that the collector
  removed a dropped database every few seconds, and each new topology revision restarts the balancer's wait. The wait should depend
  only on nodes and live databases.
- Shares are as uneven as the hash: 0 to 7 of 41 databases on 12 nodes.
- The collector's hourly listing of all data objects was not measured at a million files, since the benchmark's files do not exist.

## Splitting the topology

Every change made each node read all records, and repeat rendezvous hashing for each database that it follows. The sizes below are computed
for 1,000 nodes and 1,000 databases at 200 bytes a record, not measured.

| Option | Read by a node for one changed record | Verdict |
|---|---|---|
| One object | 400 KB | Replaced |
| An object for each record | 200 bytes | An eviction is no longer atomic, and nodes need a way to learn of changes |
| A head that lists 64 immutable pages | About 8 KB | A failover of 40 leases writes about 30 pages |
| **A head with the differences from an immutable base** | About 13 KB on average | Chosen. A change is one conditional write, or two writes with a new base |

With a new base after d differences, a change costs d/2 + n/d records on average, which is lowest at d = √(2n). A stored topology of the earlier
format is a head without a base, so it needs no conversion. `NodeChooser` compares each choice only with the nodes that joined, and repeats only
those whose node left.

The collector removes a node after an hour down. Incarnations then start above the highest removed one, or else a paused process could
mistake a new registration for its own. The last node of a group stays, so that a group that is scaled to zero can still be named in `GRANT`.
The balancer's wait now depends only on its own group's nodes and leases.
