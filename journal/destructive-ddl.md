# DDL that discards data, and changes of column types

## Problem

A commit validated only the definition of a table that it dropped, truncated or altered. A migration that copied a table or a
column and dropped the original therefore lost the rows that others committed meanwhile: 47 of 264 in one reproduction. Users wrote
such migrations because `ALTER COLUMN TYPE` was refused.

## What a commit validates

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Lock the table, as PostgreSQL does | An open transaction would stop ingest, and locks would have to survive a failover |
| The table is unchanged since the DDL statement | Under `READ COMMITTED` the `DROP` sees a row that the earlier copy missed |
| The table is unchanged since the transaction began | Aborts a `READ COMMITTED` migration that did copy the row, and starves a single `TRUNCATE` |
| **Unchanged since the first statement that read it or discarded its data** | Chosen. It reuses the read validation of `SERIALIZABLE`, so the log format is unchanged |

A single autocommit statement that reads nothing is exempt: it has the same effect on every snapshot. A swap by renaming drops nothing,
but leaves concurrent rows under the old name. It is validated only if the transaction read the table, so rotating a log table still
succeeds under ingest. The owner's reservation now covers validated tables as well as written ones, so that a short replay can win.

## Changing a type

Widening is limited to changes that keep every boxed value. File statistics then stay valid, and they already recorded each column's
type, so readers convert from that type and no format changed. Two cases needed care:

- A `numeric` key of over 18 digits has another key encoding. Nodes rebuild the indexes of older files, as after `ADD PRIMARY KEY`.
- A missing value is stored as text, and `0.1` as a `real` is not `0.1` as a `double precision`.

`numeric(p,s)` to unconstrained `numeric` is a rewrite, unlike in PostgreSQL: it is stored differently and has fewer integer digits.

A rewrite truncates the table and inserts a query over the former snapshot. The column keeps its id, so constraints, indexes and
comments need no change. Nodes do not prefetch its files, which the committed definition cannot read. The alternative, converting
on read, cannot report a failing row at the `ALTER`. Neither form was timed.

## Cache keys

A rolled-back `ADD COLUMN` frees its id, and the column cache returned the rolled-back default for the next column with that id.
Random ids would have changed the file format and the cache's array lookup, so an entry now also matches type and missing value.

| Other cache | Key | Affected |
|---|---|---|
| Zone summaries | The whole table definition, the segment's content, and the identity of each joined table's snapshot | No |
| Plans | The identity of the catalog, which each uncommitted change replaces | No |
| Prepared queries | The bound command, which includes the definitions | No |
| Tail buffers | Identity; an append after a rollback copies the buffer | No |
| Locally built key indexes | File, and each key column's id, type and missing value | No |
| Unions of file statistics | Tree node and column id; they hold only stored columns | No |

## The model test

`SerialModelTest` interleaves three sessions on two nodes, one statement at a time, so a seed determines the run. It does not exercise
races between threads. A purely serial model would cover only `SERIALIZABLE`. Below it, a commit may also equal a three-way merge of
values that loses no committed change. The test accepts 40001 after any concurrent commit, so it does not find unnecessary aborts.
`-Dwharf.model.first_seed` and `-Dwharf.model.seeds` choose other seeds.

Each fault was put back by itself. The first generator, with 25% DDL and 1,000 steps, missed two of them. The second has 50% DDL in
three seeds of four, 1,500 steps, and mostly one type for added columns.

| Fault | Seeds of 4 that fail: first | Second |
|---|---|---|
| `DROP TABLE` is not validated | 0 | 2 |
| `TRUNCATE`, restore and rewrite are not validated | 4 | 4 |
| `DROP COLUMN` is not validated | 1 | 3 |
| A swap by renaming is not validated | 1 | 3 |
| `READ COMMITTED` ignores the first read | 3 | 2 |
| The column cache matches only the id | 2 | 3 |
| The column cache matches only id and type | 0 | 3 |
| `MERGE` with `NOT MATCHED BY SOURCE` inserts NULL keys | 4 | 3 |

The work also found four faults:

- A replay whose `RETURNING` type had changed got 0A000. It is now 40001.
- A simple query got the same error if DDL committed between its binding and its start. It is now bound again.
- Binding ignored `read_consistency = strong`, and did not confirm the head before it reported a type error.
- A `GRANT` committed although its table had been renamed meanwhile (2 of 120 seeds). It is now 40001.
