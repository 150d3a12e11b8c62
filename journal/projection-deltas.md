# Keeping projections equal to their tables

A projection stores sorted, signed entries and their totals. It must equal a scan in every snapshot, beside 50,000 rows/s of ingest with updates of old rows, and a
`MERGE` of hundreds of millions of rows. The owner must not sort, evaluate or read anything for it. [Formats](../docs/internals/formats.md#projection-state) has the result.

## Where the changes come from

| Option | Why not |
|---|---|
| Entries with row ids, tested against the masks, as in B-trees | Totals cannot be masked, and a month of one customer would need the masks of all files |
| One offset for each table: the rows and deletes after it are read from the table | A flush or compaction may then not drop a row that is still pending, so projections would constrain rewrites, masks and id sets, which were being moved to storage at the same time |
| **Each commit carries its own delta** | Chosen. The content is the sum of the commits, and nothing else changes it. A small commit grows by the projected columns of its deleted rows |

Each projection has its own pending list, of bytes that are cut out of the commit's row batch. One list for the table would save a copy, but needs the
types of dropped columns and a shared end of the refreshes. Applying a delta is 1% of the owner's CPU samples.

## Deriving a delta in one place

Writes take about ten paths, and a catch-up restores deleted rows and masks uploaded ones. None of those paths knows about projections. `Workspace.toChanges` computes
`view - base` from the two trees of segments. A later round computes only

    (new view - old view) - (new base - old base)

in which the rows of concurrent commits cancel by position before any is read. The formula holds for any earlier pair of trees. So it also lets a distributed write
start from the runs of its parts, and a clone from the runs of its source.

- **The first version compared whole trees, with a limit of 16 million rows.** A `MERGE` of five minutes sees that many ingested rows. It would have derived its whole
  delta again, which takes as long, and never have converged. Reading the code found this. The comparison now takes one range of overlapping segments at a time, skips the
  ranges that the transaction has not touched, and limits only the surviving positions.
- **A shortcut for unchanged deletes** relied on the identity of an object of the write path. The skipped ranges made it unnecessary.
- The owner compares the delta's row counts with those of the write, so a missing term of the formula is XX000 instead of a wrong answer. When masks moved to storage,
  that check itself miscounted the live rows of restored files, which two of six seeds found.

One thread commits the point writes of all sessions, and must not wait for an old row. Each session therefore reads its removed values beside its target rows, into
`RemovedRowCache`. In a profile of upserts with 20% updates, sessions spent 14% of the node's samples on that, and the committing thread 1.4% on reading the remaining rows.

## Builds

A build adds the rows of one version S, and must cancel what the projection held at S. A version is a batch of commits, so no snapshot shows the projection empty.

| Option | Result |
|---|---|
| Subtract the content at S | It must be read and negated, and erased values stay in the runs |
| Drop the content at S when the build starts | The first version. `REINDEX` and `VACUUM FULL` then left dashboards to scans for the whole build |
| **Name that content at the start, and drop it at the end** | Chosen. No refresh or merge may mix it with later commits, or with the runs of the build |

Steps are ranges of row ids at S, taken from either end, so a session and the maintenance node divide a build, and either continues the other's. At first both
started every build at once: on 8 million rows, which are one step, they used 2.9 and 4.7 us a row for the same work. Maintenance now joins only a build with more than two
steps left, or one without a step for 20 s.

## Pending rows in memory

**The first design collapsed.** It kept the runs of the newest snapshot, merged like a binary counter, and let an older snapshot sort its own. On a billion rows and 31 machines,
dashboards fell to 250 queries/s: 57% of their CPU sorted pending rows, and 669 of 674 sessions waited for one lock. Under a backlog every snapshot is an older one, so each query cost
20 to 40 ms, and the backlog never cleared. The wrong guess was that old snapshots are rare.

Now the run of each aligned block of 4^n commits is held by the block's last commit. Any snapshot that has the block shares it, and a refresh invalidates nothing. A query sorts
only single commits that no other query has sorted, and merges run in the background. `PendingRunsTest` has 1,200 concurrent readers of 400 versions, and bounds the distinct runs
by 4/3 of the commits. With 50,000 rows/s offered to an overloaded machine and a backlog of a minute, sorting took 8% of the dashboards node's samples, and merging 20%. Neither grows with the query rate.

Blocks of 2^n would halve the runs of a query, and double the merging. That was not measured.

## Cost

A local cluster on 4 cores of an overloaded machine had two tables of 8 million shipments, one with the projections `(customer_id, created_at)` and `(created_at)`, of 8 and 6 columns
and 2 and 3 groupings. The tables took turns, three times after a warm-up. The figures are the CPU time of a node's processes, idle time included, in microseconds for each row.

| | Node | Without | With both | Added, by medians |
|---|---|---|---|---|
| Upserts of 500 rows at 50,000 rows/s; 20% updates, 45% of them of old rows | Writer and owner | 20.2, 21.0, 17.9 | 21.4, 22.8, 20.9 | 1.2 |
| | Maintenance | 8.4, 8.9, 7.0 | 13.6, 17.3, 19.7 | 8.9 |
| `MERGE` that updates 2 million scattered rows | Writer | 2.5, 2.8, 2.9 | 5.3, 5.2, 5.4 | 2.5 |
| | Maintenance, until 12 s after it | 3.9, 1.1, 1.4 | 3.6, 8.4, 4.0 | 2.6 |
| `CREATE INDEX`, twice | The session's | | 3.2 | |

The `MERGE` took 3.0 to 4.4 s without the projections and 7.0 to 7.5 s with them. It makes four entries for each row, at 0.6 us each. In a profile, 69% of that was
merging and encoding runs, 25% sorting, and 5% reading the rows. Maintenance spent a sixth of its projection work on refreshes, and the rest on merges.

On the same cluster, `kill -9` of the maintenance node during a `REINDEX`, and then of the owner, left totals equal to scans beside 5,312 updates. Another node finished the build.

## Tests

| Test | Covers |
|---|---|
| `ProjectionStateTest` | Refreshes, merges, build starts and steps that commit late, twice or never; discarded successors of a state; checkpoints; damaged deltas |
| `ProjectionContentModelTest` | SQL: small, bulk, partial and distributed writes, savepoints, catch-ups after the derivation, flushes, stored masks, DDL, clones, restores, past versions |
| `ProjectionLifecycleTest` | The real maintenance service: killed owners and maintenance nodes under load, back-pressure, garbage collection, erasure, backups |
| `CommitSimulationTest`, negative seeds | Pauses, partitions, lost replies and full storage, with every edit and `RESTORE TABLE` |

Each of 21 variants without one rule was run against the first two. Six and four seeds of them caught 19: the start of a refresh, the edit count, a step's version and range, the roles of
merged runs, and each term of the correction, among others. The other two, a refresh across the base version and the merged runs of an unfinished build, now have tests of their own, as do the pending rows of a clone, which only the third seed found. The simulation caught both variants that it was given.

## What remains

- [Bulk writes](bulk-commits.md) have their own list.
- A bulk write that catches up across a `VACUUM FULL` can commit an erased value as two entries that cancel. The next merge of both runs removes them.
- The runs of pending rows are softly referenced, and no memory account counts them.
