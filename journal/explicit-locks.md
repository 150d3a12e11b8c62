# Explicit locks

## Problem

Flyway and other migration tools serialize themselves with advisory locks, asyncpg calls `pg_advisory_unlock_all()` on each release of a pooled
connection, and pg_dump sends `LOCK TABLE`. Wharf had no locks, and sessions of one database run on many nodes.

## Options

Only the chosen option was built, and its throughput was not measured.

| Option | Assessment |
|---|---|
| A lock manager in the database's owner | One RPC for each lock. But every failover or move of the owner loses the locks or needs a recovery protocol, and other groups' waiters load the commit path |
| One stored object for each key | Keys do not contend. Deadlock detection needs a listing, and the store has no conditional delete, so objects accumulate |
| **One stored object for each database** | Survives the owner, and shows the whole wait graph. All keys contend for one compare-and-swap |

An entry names its node's incarnation, so the existing eviction ends it, and no second lease is needed. A node always writes its complete set of
entries. That makes a write with an unknown outcome harmless: the next write corrects it.

## Findings

- The default isolation level is `REPEATABLE READ`, and the statement that waits for the lock has already taken the snapshot. Programs written for
  PostgreSQL's `READ COMMITTED` would then read what the previous holder has replaced. A transaction that has used no table therefore takes a new snapshot after a lock.
- The executors evaluate calls for batches of rows, and may abandon a run and repeat it. `WHERE pg_try_advisory_lock(id) LIMIT 1` would take locks that
  the client never learns of, so lock calls in queries on tables are refused.
- Making writes wait for `LOCK TABLE` would add a lock lookup to every commit. The holder's commit validates the table instead, as `SERIALIZABLE` does.
