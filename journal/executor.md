# The general executor

## Problem

Any bound plan must run on a snapshot of Parquet files, deletion masks and an in-memory tail, with PostgreSQL's answers,
at the speed of a columnar engine, and without letting scans delay the small queries on the same node.

## Options

| Option | Used by | Finding |
|---|---|---|
| A vectorised engine of our own | Snowflake, Redshift, Trino | Joins, windows, decorrelation and spilling are years of work. Not built |
| Pass the user's SQL to DuckDB | MotherDuck; pg_duckdb after PostgreSQL's parser | 94 probes found about 30 kinds of silent difference, such as `7/2`, decimal division and `LIKE` escapes. SQL could also read and overwrite cached files. Rejected |
| Bind in Java, and print DuckDB SQL from the typed plan | | Chosen. Only generated identifiers, catalog templates and printed constants reach DuckDB |

One DuckDB call for each dashboard request gave only 220 to 1,500 queries/s on 8 cores in the design experiment. A Java
executor therefore serves selective and recurring queries, and this one serves the rest.

## Functions

A function has a Java form, and a DuckDB template where that gives the same answer. Repairing DuckDB's edge cases in SQL
would have written each rule twice, so a template names the rows that it cannot handle and passes them to the Java form:
`substring` with a start below 1, a float product that overflows, a year before 1. A generated test compares both forms
on edge values in about 450 cases. It found that DuckDB accepts dates outside PostgreSQL's range.

`timestamptz` is a plain DuckDB `TIMESTAMP`. In UTC the native functions apply; other zones use the same Java code as
the protocol, so there is one time zone database. Regular expressions use RE2 on both sides, because a backtracking match
cannot be cancelled. The price is that back references are refused.

## Scans

Java prunes files by statistics. One `read_parquet` call reads the clean files and another the files with deletions. The
tail is scanned in place through a table function, so DuckDB holds no copy to keep in step with commits. DuckDB's join
filters still prune row groups through the union.

| Mask test, 18 million rows in 18 files, 0.8% deleted | Added CPU for each row |
|---|---|
| `get_bit` on one bitmap for all files | 48 ns |
| Java callback on file index and row number | 14 ns |
| The same, with 64-bit arguments and one mask word read for 64 rows | 9 ns |

The design experiment had favoured `get_bit` with one mask and one scan for each file, on DuckDB 1.5 and the JDBC
driver's callbacks. The callback also needs no copy of the masks for each query. Reading the column itself costs 4 ns a
row, so `count(*)` and one-column sums on files with deletions remain several times slower than on clean ones.

## Isolation

In the design experiment, heavy queries raised the p99 of small ones from 18 ms to 1,489 ms on a shared instance, to
1,038 ms on a second instance, to 45 ms at nice 19, and to 20 ms under `SCHED_IDLE`. So there are two lanes. A query that
scans at most 2 million rows starts in the light one, on one thread. Row counts do not reveal a cross join, so a light
query that returns nothing within 1 s, or runs out of memory, restarts in the heavy lane.

A query holds a permit only while DuckDB computes its next 4 MB. An unread result holds memory but no worker, and is
aborted when its slot is needed. With 40 concurrent self-joins in 1.3 GiB, 7 of 62 queries ran out of memory although each
fitted alone; that is now 53000, and less memory now means fewer concurrent heavy queries.

## Measurements

TPC-H at scale factor 3, in one process, 4 threads, against DuckDB on the same Parquet files. The figures are the sums of
each query's best of 2 or 3 alternating runs. The machine was shared, at a load of 45 to 130 on 32 cores, and single
queries moved by up to 40% between runs. These runs did not compare answers; `bin/wharf bench tpch` does.

| Tables | Wharf | DuckDB, without masks or tail | Ratio |
|---|---|---|---|
| Clean files, first run | 4.99 s | 4.52 s | 1.10 |
| Clean files, second run | 5.23 s | 4.46 s | 1.17 |
| Deletions in every file of `lineitem` and `orders`, and a tail; 14 ns mask test | 6.95 s | 4.32 s | 1.61 |
| The same with the 9 ns mask test | 6.57 s | 4.55 s | 1.44 |

| Other query | Wharf | DuckDB |
|---|---|---|
| `SELECT 1 + 1` | 0.57 ms | 0.25 ms |
| Join, group and top 3 of 25 rows | 4.4 ms | 2.0 ms |
| The join of a 100,000-row MERGE, 2 threads; Wharf also converts the rows to Java vectors | 85 to 107 ms | 42 to 48 ms |

## Known costs

- Query 1 pays for 128-bit products (`numerics.md`).
- With a tail, query 4 takes 2.5 times DuckDB's time: over a union, DuckDB no longer reduces the `EXISTS` to a plain semi
  join. Printing the semi join directly has not been tried.
- A scan keeps all its files in the cache until it ends, so the local disk must hold them even above the cache's capacity.
