# Index merges and compactions on all cores

## The problem

A load of a billion rows took 107 s and left 1,924 runs in each index. [After 33 minutes](full-size-before-projections.md), one still had 82, and the maintenance node
was 62% idle: an index had one merge step at a time, on one thread. After a `DELETE` of the newest 19 million rows, a customer's last 20 rows took 18 s, because an ordered
search gave up after 100,000 entries, and the 314,000 entries of deleted rows were never purged.

## Merges

The commit of a merge step already allowed several unfinished merges, so nothing stored changes.

| Change | Why |
|---|---|
| Merges of disjoint runs run at once, the smallest first | The first pass after a load is 30 independent merges of 64 runs |
| A step is divided into consecutive key ranges, whose parts one commit appends | The second pass is a single merge |
| A merge of fewer than 64 runs waits for a running merge whose output would join it | Otherwise each three of the 30 equal outputs would be merged, in three more passes instead of one |
| A merge of 4 million entries or more keeps the entries of deleted rows while they are under 2% of the index | The test of each entry's row was 40% of the samples. It also loads every stored mask |

Ranges end with input parts. Cutting after each few parts in key order fails on uniform keys, because the parts of equal runs end at nearly the same keys: one range gets everything, and the next
ones nothing. So a range counts only the parts that lie wholly inside it. Runs of one part cannot be divided, which is why the first pass is not a single merge of all runs.

32 million tracking codes in 128 runs, with one row in 128 deleted, in one process with an in-memory store, on 4 cores of an overloaded machine. One run each; the two columns ran 20 minutes apart, so the machine's load is in their difference too.

| Merge | Every row tested: s; ns of CPU an entry | Without the test |
|---|---|---|
| Two merges of 64 runs, in turn, as before | 25.3; 914 | 12.1; 455 |
| The same, at once | 12.7; 802 | 6.6; 401 |
| Their two outputs, on one thread, as before | 19.7; 645 | 8.9; 290 |
| The same, in four ranges | 7.3; 593 | 2.1; 163 |

Two passes over a billion entries then need about 700 s of CPU, or 90 s on 8 cores. They also upload 12.7 GB twice to three replicas, which takes 130 s at 575 MB/s. So one node's link is the next limit.

## Several nodes

| Option | Result |
|---|---|
| All nodes of the group always divide each database | Each would follow every database, and hold its unflushed rows |
| The assigned node sends tasks to the others | A new protocol, with its own failures |
| **A busy node lists the database in one stored object, and up to seven others add themselves** | Chosen. Each member derives its share from its rank and from the state that it follows. A disagreement only makes a commit conflict |

A node is busy after 5 s of merges, builds or compactions, and the entry ends after all members have been idle for 30 s. Indexes and projections go to the members in turn. A started B-tree merge goes by the id of
its output, and a compaction by its range of 16 million row ids. Flushes, refreshes, folds and tables with partial rows stay with the assigned node.

With two maintenance nodes and a load of 27 million rows, the nodes used 50 and 42 s of CPU, and those of 0.6 used 23 and 40 s, start-up included. All shared 4 cores, so that shows no gain in time.

## Compactions

A table has up to one compaction for each two cores, on disjoint files. It has one if it has partial rows, or after storage was full. Outside the group `maintenance`, the pools keep a quarter of the cores, as before.

## Deleted rows

An ordered search now passes dead entries up to an eighth of the table's rows, in slices between which other lookups get their turns. Every 5 s, maintenance samples both ends of up to 8 parts of each run that the index's dead
entries could fill to a quarter, and rewrites those that are. A run records no row ids, so nothing cheaper than a sample tells where they cluster.

A customer's last 20 rows after a `DELETE` of the newest 2.5 of 27 million rows, of which that customer has a tenth, every 2 s:

| | ms | Read |
|---|---|---|
| 0.6 | 1,468; 2,644; 1,202; 1,074; 950; 907, as a scan. No entry was purged | 18 to 35 MB |
| Now | 349; 107; and after the purge 13; 7; 12; 12 | 0.9 MB, then 31 KB |

## What remains

- Neither target was measured at full size here: a billion rows indexed within 5 minutes, and 250,000 rows/s.
- One step of one merge is on one node, and so are the build of one index and all merges of one projection.
- Dead entries that cluster by key inside a large run stay until it is a quarter dead or is merged. Searches pass them.
- The sample's bound sums the live rows of all files, every 5 s for each index of a changing table.
- A bulk write still commits a run for each file.
