# Reads across databases

A trial user had 40 databases, and no query could use two. The binder, the plan cache, the privilege checks and the transaction each knew one catalog and one snapshot.

## Binding

| Option | Result |
|---|---|
| One merged catalog | Not built. Owners, grants and schema names would need a database in every key, and each statement would pay for it |
| Bind the relation as a separate statement, and splice its plan | Not built. Symbols and common table ids would need renumbering, and column privileges depend on the references of the outer text |
| **Swap the environment and the `RelationResolver` while the FROM item is bound** | Chosen. Views, policies, functions and partitions needed no change. Each database yields its own `BoundStatement`, which the existing `StatementChecker` checks |

The selections of policies are also merged into the outer statement, so that plan validity, error redaction and `EXPLAIN` see them in one place.

Anything that resolves a name during the execution would use the session's database: system tables, sequences, `current_schema`. Those are refused, because a
policy on `pg_class` of the wrong database would fail silently. Found on the way: the database part of a function, type or column name was ignored, so `other.public.f()` called the local `f`.

A client cannot look up the OID of another database's enum, and a local column could not depend on it. Converting it to text at the scan would sort it alphabetically, so it stays an enum until the result.

## Ids and caches

Ids are random, and no command copies a database within a cluster today. Nothing enforces that, so an id that the statement's own database or an earlier one also has is replaced by a hash, for tables and enums.
Every other table keeps its id and its `TableState`, and so shares column caches, indexes and summaries with the sessions of its database. A table with a replaced id gets no summaries.

The first plan was to disable summaries for these statements. A recurring aggregate would then scan its table each time. Summaries order their versions by `DatabaseSnapshot.getVersion()`, which
for a mixed snapshot is the wrong database's. They now use `getVersion(tableId)` of the summarized table, and the sweep assembles a snapshot from several databases.
A rollup follows one database's snapshots, in which a foreign dimension would look dropped, so it declines such a join and the statement's own summary serves it.

## Snapshots

No order exists between two logs, and creating one would couple the owners. A statement keeps its foreign snapshots in every rerun, so a catch-up sees no difference there. `SERIALIZABLE` would need
the local owner to validate another database's reads, so a transaction that writes is refused.

A session cannot commit in the other database, so "its own commits" means those of its client's other connections. Each node records the last version that it has acknowledged for a database, which costs no request.

## Measurements

A table of 5 million rows with gaps in its keys, 50 updates a second, and one pgbench client with prepared statements on a follower. The whole cluster shared 4 cores of a busy machine.
Runs of 4 s alternated between a session in the table's database and one in another, after a warm-up. The values are the CPU time of the node and its workers for each statement, in three runs.

| Query | Same database | Other database |
|---|---|---|
| Primary key, µs | 252, 65, 71 | 82, 78, 77 |
| Stored index, µs | 105, 73, 75 | 78, 73, 79 |
| Aggregate from a summary, µs | 71, 73, 89 | 79, 114, 83 |
| The same, joined to a table of the session's database, µs | 73, 61, 64 | 77, 77, 70 |
| Full scan in the general executor, ms | 114, 75, 80 | 78, 76, 77 |

The first runs still include compilation. The medians differ by 3 to 13 µs; each execution looks the database up, checks `CONNECT` and takes a second pin. A statement without such a name only tests empty lists and null fields; that was not measured separately.

## What remains

- Such names in views and materialized views, which need dependencies that no single log can enforce.
- `AS OF`, `CLONE` and the system catalogs of another database.
- Rollups over a join between databases.
- `EXPLAIN` does not name a table's database.

A test that waited for the collection of a table created after the pin timed out at first. A pin also keeps the files that are written from its own version, so the test needed one commit between them.
