# Subscriptions

## Problem

A team that wants dashboards on its PostgreSQL database had to run a change data capture pipeline of its own.

## State

| Option | Result |
|---|---|
| A new kind of entry in the log and checkpoints | A format change, with its own rules for conflicts, backup and restore |
| The cluster's catalog | A position could not commit atomically with its rows |
| **Rows of ordinary tables in `pg_wharf`** | No format change. pg_dump skips a schema with this prefix |

A worker updates its position only if the row has the position and the revision that it expects. A paused former owner therefore cannot apply a
batch twice, and no batch commits after `DISABLE` has returned. Running on the database's owner only keeps workers from competing.

The publisher has three behaviours that would lose changes silently:

- A stream that is requested from before the slot's position starts at the slot's position. The worker compares them first. This needs a slot that never passes
  the stored position, so pgjdbc's automatic flush is off, and an idle worker commits a position before it confirms it.
- A restored copy of the cluster would consume the original's slot. A subscription runs only in the cluster that enabled it.
- The changes of a renamed table look like those of a table that is not subscribed yet. The definition keeps the publisher's OIDs to tell them apart.

## Applying changes

One statement for each change would cost far more than the change. A batch is reduced to its net effect for each key, and then takes one `DELETE`, one
`UPDATE` and one `COPY` for each table. A delete and an insert in place of an update would lose unchanged TOAST values and local columns.

## Measurement

PostgreSQL 18 and all subscribers shared a busy machine of 32 cores. The table has 8 columns and starts with 1 million rows. A transaction inserts 400 rows and
updates up to 100. Each subscriber applied the same backlog of 2,000 transactions, alternately.

| | Wharf | PostgreSQL |
|---|---|---|
| Initial copy, s | 3.0 | 3.2 |
| Thousand changes/s | 139, 159, 134, 127 | 172, 143, 148, 156 |
| CPU seconds of the publisher's sender | 4.5, 7.5, 6.7, 9.4 | 4.1, 5.8, 8.0, 6.5 |
| CPU seconds of the owner node without its compilers, or of the apply worker | 7.2, 8.2, 7.0, 10.2 | 5.8, 6.9, 6.7, 6.4 |

At 50,000 changes/s for 20 s, another group saw data that was 53 ms old at the median and 87 ms at p99.

The goal of twice PostgreSQL's throughput is missed. The single sender process used about a whole core in most runs, so it probably bounds both
subscribers here. Its times include its start. The binary format, which would spare it the conversion to text, has not been tried.

## What independent tests found

- An old row that is marked as complete can have only its key, if a partition lacks its root's `REPLICA IDENTITY FULL`. Its NULLs replaced unchanged TOAST values.
- Two publications of a partition and its root copied the rows twice.
- Inserting the surplus copies of a deleted row shifted their values past a generated column.
- A table that `REFRESH` added was ahead of its parent, so its copy violated the foreign key forever. The copy's transaction now also applies the stream up to its snapshot.
