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

## Scale factor 10

The first run took 2.8 times DuckDB's time, where the in-process runs above had shown 1.1. They had bypassed the local executor.
Times are from an 8-core virtual machine. Each change is shown on the queries that only it affects; single queries moved by
about 15% between runs.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| Keep slow queries from the local executor (`FallbackHistory`) | Total of 22, against the same run with that executor off | 28.0 s against 12.1 s | 10.7 s against 10.4 s | 9.9 to 10.1 s |
| Products in 64 bits (`DecimalNarrowing`), measured with the next change, which gave 0.12 s of it | 1 | 1.10 s | 0.62 s | 0.62 s |
| `union_by_name`, measured by itself in DuckDB on Wharf's files | 9, 10, 21 | 1.76, 0.79, 1.48 s | 1.09, 0.58, 1.18 s | 1.17, 0.57, 1.07 s |
| Native sums of conditionals (`ScaledDecimal`) | Monthly sums of `CASE` | 1.65 s | 0.99 s | 0.61 s |
| Division and its transfer in 64-bit steps | Sum of 60 million quotients | 3.17 s | 2.39 s | 0.33 s |
| A table of powers of ten instead of `LongMath.pow`, which was 19% of that profile. DuckDB's time fell too in this run | The same | 2.39 s | 1.41 s | 0.24 s |
| Unordered streaming of large filters. DuckDB's time also fell, from 1.63 s | 570,000 rows of 15 million | 2.93 s | 0.93 s | 0.73 s |
| `percentile_disc` picks its element in DuckDB | 15 million rows | 5.8 s | 4.2 to 4.7 s | 0.25 s |

- **The local executor** took a query's third and fourth run to load columns and build summaries: 11 s for query 1, which DuckDB
  answers in 1 s. That suits a dashboard, but not an analyst who repeats a query. It is a rent-or-buy problem, and the measured
  ratio gave the 10 runs that a slow query now waits.
- **Statistics.** Given a list of files, DuckDB estimated 10.1 million rows for a table of 6.0 million and had no column bounds.
  We guessed that the estimate mattered, but `explicit_cardinality` gained nothing (1.69, 0.91 and 1.36 s). With
  `union_by_name` it merges the bounds of all files too, and then narrows join and group keys.
- **`CASE WHEN p THEN price ELSE 0 END`** has no static scale, so each row became a struct. Its sum is now the native sum in the
  common scale, rounded to the greatest scale of the rows that were summed.
- **DuckDB's cache of Parquet footers is off.** Each download has a new path, so it only grew: 8,000 files added 279 MB to the
  process, of which DuckDB counted 88 MB. It saved at most 0.1 ms a file.

## Scans larger than the cache

A scan used to pin all its files, so a table had to fit on the local disk.

| Option | Finding |
|---|---|
| A DuckDB file system that reads from the cache | We found no way to register one in the C API |
| Run the query on a few files at a time | Works only for plans that split into partial and final aggregates |
| Decode each file to Java vectors, and scan those | Two copies of every value. Not built |
| A table function that runs one nested query for each file, and passes its chunks on by reference | Chosen |

A worker takes an open file from a shared queue for one chunk, and puts it back. With a file for each worker, a worker that waits
for room in the cache could wait for one that DuckDB has suspended, which would be a deadlock.

With a cache of 500 MB and storage on the same 8-core machine, queries 6, 1 and 3 at scale factor 10 took 1.0, 1.7 and 2.0 s,
against 0.2, 0.5 and 0.6 s when cached. The cache directory peaked at 496 MB. `LIMIT 10` on `lineitem` took 31 ms.

The first version counted pending downloads towards the cache's size, but kept them out of the eviction queue. When they alone
exceeded the capacity, eviction read from an empty queue. A flood of cold reads and the commit simulation both found that.

## Known costs

- A quotient of numerics costs about 180 ns of CPU, mostly for boxing. A kernel on primitive vectors has not been tried.
- `percentile_disc` sorts a list for each group. DuckDB's `quantile_disc` needs a constant fraction, and we have not shown that it
  rounds the rank as PostgreSQL does.
- With 0.8% of `lineitem` and `orders` deleted and a tail, the 22 queries at scale factor 10 took 13.2 s instead of 9.7 s, and
  query 21 twice as long. Each row then passes the mask callback.
- A streamed scan downloads whole files, although it may need few of their columns. Ranges would need checksums of their own.
