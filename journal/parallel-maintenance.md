# Merges, builds and compactions on all cores and nodes

## The problem

A load of a billion rows took 107 s and left 1,924 runs in each index. [After 33 minutes](full-size-before-projections.md), one still had 82, and the maintenance node
was 62% idle: an index had one merge step at a time, on one thread. After a `DELETE` of the newest 19 million rows, a customer's last 20 rows took 18 s, because an ordered
search gave up after 100,000 entries, and the 314,000 entries of deleted rows were never purged.

## Merges on one node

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

A node is busy after 5 s of merges, builds or compactions, and the entry ends after all members have been idle for 30 s. Indexes and projections go to the members in turn, and a compaction goes by its range of 16 million row ids. Flushes, refreshes, folds and tables with partial rows stay with the assigned node.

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

## One merge on several nodes

After a load of a billion rows, a B-tree stayed at 67 runs for minutes, while one of two nodes idled. After 4.3 billion rows, two of four nodes idled, and each projection stayed at over 150 runs.
The 67 were consistent with one merge of 64 runs: an input stays until the merge has passed its last part. Four causes were found, from the code and from the stacks of the larger run:

| Cause | Change |
|---|---|
| A merge ran on one node, and one of single-part runs on one thread | Ranges end inside parts, at separators from their directories, and inside a frequent key, at a row id. Nodes divide each step |
| At most 64 inputs, each of which waited for its reads | 512 inputs, which read ahead, in a tree of losers |
| **An unfinished merge counted its output and its untrimmed inputs.** The difference from the table's rows looked like dead entries, so each large merge tested every row | Repeated entries are subtracted |
| A search read the inputs even where the merge had passed them | It skips them there |

| Dividing a step | Result |
|---|---|
| The owner sends tasks to the others (on paper) | No stored change, but a new protocol |
| One commit cuts the inputs into a set of runs for each node (on paper) | Eight times the runs in the state, parts with two owners, and a final concatenation |
| Steps remove any key range from the inputs (on paper) | No barrier, but holes invalidate spans, and nodes must avoid each other |
| **All nodes compute one plan, and commit their shares of it, which are staged in the output** | Chosen. Readers see only whole steps. A node waits for the slowest share, and writes it itself after 10 s plus twice its own time |

A hash of the plan is in each share. A node that computes another plan, as after a new time floor, writes a whole step instead, so disagreement cannot stall a merge.
The commit that joins shares must not list their objects as uploads, whose leases may have been revoked by then. The session of a `CREATE INDEX` merges too, and its whole step discarded
the nodes' shares whenever it was first. It now conflicts with shares that it has not seen.

Builds go by stripes of row ids. A projection's build therefore records any set of added ranges, and a node that has finished its stripes takes the others' from the opposite end.

The tasks of all merges share one pool, ordered by deadlines: a microsecond for each entry that their merge writes to remove one run, and at most 30 s. A merge of one task, and a refresh, have threads of their own.

26 million integer keys in 260 runs, with 5% of the rows deleted and stored masks. One process, 4 cores of an overloaded machine, an in-memory store with 2 ms for a read, and one run each. The changes were not timed apart.

| | Seconds | Writes of an entry | CPU ns an entry, with compilation | Read by a search before the merge | After it |
|---|---|---|---|---|---|
| Before, with one merge at a time | 22.4 | 1.91 | 1,022 | 1,239 KB | 5 KB |
| Now | 6.1 | 0.95 | 848 | 81 KB | 5 KB |
| Now, 64 million keys in 64 runs | 6.2 | 0.95 | 370 | 27 KB | 5 KB |

On a local cluster with 120 million rows, two maintenance nodes used 30 and 31 s of CPU for the last merges of a load, and 35 and 40 s for the build of a projection. They shared 4 cores, so that shows the division, and no gain in time.

### Filters

A B-tree of billions of rows has about ten runs, and many more after a load. So plain indexes got the paged filters of unique ones, on their first field, which costs almost nothing if that has few values.
They add 1.6 bytes to an entry, so a merge whose output has most of the table's rows writes none. Their pages cost a round trip, and are read only with six runs or more. A query never loads a whole filter.

### Deleted rows in key order

Keeping the entries of files whose deleted count has not changed needs a count for each run and file, and scattered updates change all files. A merge instead reads each file's sets once, into a bit for each id, which serves all its steps.
That is a third of the decoded sets. Removed and wholly deleted files need no read. When an eighth of the heap is full, the entries of further files are kept.

## Write amplification of projections

Rows that arrive in key order were rewritten with each doubling of the table. Late rows make every run overlap, but only in its first parts. So the parts of a run of 128 million entries or more that follow the largest run
now move to its end, in a commit that uploads only spans. Smaller parts would need too many descriptors. Both runs' last parts stay out, since a NULL or future time in them would stop all later moves.

Simulated with sizes only, at 250,000 entries a second. A cell has the writes of an entry, and the average number of runs. 19% and 78% are the shares of late and old entries with 20% and 80% updates.

| Policy | Age | (customer, time), and (time) before | (time), 1% late | 19% | 78% |
|---|---|---|---|---|---|
| **Ratio 2** | A day | 15.5; 6.0 | 11.0; 6.0 | 11.7; 6.5 | 14.3; 6.2 |
| | A year | 22.8; 9.0 | 11.5; 8.9 | 13.8; 9.5 | 21.2; 9.1 |
| Ratio 1 below 32 million entries | A day | 12.9; 7.1 | 8.8; 6.9 | 9.4; 7.6 | 12.1; 7.2 |
| | A year | 20.7; 9.9 | 9.4; 9.9 | 11.4; 10.5 | 18.3; 10.1 |
| Ratio 1 | A day | 9.8; 8.5 | 7.6; 7.6 | 7.9; 8.6 | 10.1; 8.4 |
| | A year | 13.7; 12.8 | 7.9; 11.7 | 9.0; 12.7 | 13.5; 12.6 |

The ratio stays 2, because every query pays for each run, and two nodes suffice for the merges. This is computed for the benchmark's two projections and B-tree, from 0.45 and 0.37 us for a write of an entry,
and the [8.4 us a row](projection-deltas.md#cost) of flushes and compactions:

| 250,000 rows/s, 20% to 80% updates | us a row | Cores | Uploaded bytes a row | MB/s with three replicas |
|---|---|---|---|---|
| After a day | 24 to 26 | 6 to 6.5 | 550 to 580 | 410 to 430 |
| After a year | 31 to 34 | 8 to 8.5 | 740 to 820 | 555 to 615 |

A profile of the maintenance node of a small table with 80% updates had about 13 us of Java samples for a row: 37% projection merges, 23% refreshes, 9% B-tree merges, and 4% the B-tree runs of flushes.
That cluster was short of cores and took only about 38,000 rows/s, so the row count is an estimate.

## What remains

- Neither target was measured at full size here: a billion rows indexed within 5 minutes, and 250,000 rows/s. Moves of parts ran only in tests with small files.
- The cost of a row still grows with the logarithm of the table, by about 30% from a day to a year, and so does the number of runs.
- A B-tree with ascending keys is still rewritten by each merge. Its parts could move too, but checkpoint chunks assume that a part keeps its predecessors.
- For the same reason, dead entries that cluster by key inside a large run stay until it is a quarter dead or is merged. Searches pass them.
- The first step of a merge, and all merges below 64 million entries, run on one node.
- The session of a `CREATE INDEX` repeats some of the nodes' merge steps.
