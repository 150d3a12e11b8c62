# Sequences and dumps

## Problem

An ordinary dump creates a sequence, makes it a column's default, loads the rows and calls `setval`. Wharf had only counters inside table definitions,
from which each node reserves blocks. pg_dump could not read Wharf at all.

## setval on all nodes

Only the chosen option was built.

| Option | Assessment |
|---|---|
| Commit a new table definition, as `RESTART` does | Needs no protocol. But it is transactional, and `pg_restore --jobs` calls `setval` during the table's `COPY`, which would then fail |
| Let blocks expire, and wait for that | Every serial column would pay a storage read for each expiry |
| **Store the new state in the counter, and tell each node to discard its block** | Costs only the caller. An evicted node misses the message, and discards all blocks when it rejoins; until then it can yield old values |

The counter's numbers still only rise, so its bound object and backups are unchanged. Serial columns keep their stored form, and their sequences
are derived from it. Converting them would have needed a migration that the previous release cannot read.

## Wrong guesses about pg_dump

- Answering all its queries is not enough. It finds a collation by the fixed OID of `pg_collation`, and silently omitted `COLLATE "C"` while that OID was a hash.
  `DumpTest` therefore compares PostgreSQL's own dumps before and after a round trip.
- It restores with an empty search path, so a view's text as written is invalid, or after renames means something else. A printer from plans to SQL would
  have to cover every construct. `ViewTexts` replaces only the names in `FROM`, and adds a subquery with the old columns if the text would otherwise bind to another plan.
