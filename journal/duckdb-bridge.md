# Moving data between Java and DuckDB

## Problem

Every bulk row crosses between Java and DuckDB at least once: COPY and flush write Parquet through it, MERGE and scans read results from it, and each query must show it the in-memory tail. The design experiments had measured the JDBC driver's interfaces:

| Interface of the driver | Measured |
|---|---|
| `ResultSet`, 1 million rows of 4 columns | 822 ms (5 million values/s) |
| Its chunked results, the same rows | 226 ms (18 million values/s) |
| Its appender, with a flush every 250 rows | 225,000 to 260,000 rows/s |
| Its Java table function, group-by over 500,000 rows | 65 ms, against 31 ms on a native table. Four threads were slower than one, and 2,600 distinct Java threads appeared in a second |

A MERGE of 50 million rows of 12 columns is 600 million values each way, so at those rates the bridge alone would take longer than the join.

## Options

1. **The driver's chunk interfaces.** Supported, but values move one call at a time.
2. **Arrow import and export.** Bulk, but it adds a large dependency and a second copy between Arrow's layout and ours. Not measured.
3. **DuckDB's C API through the foreign function API.** The library inside the driver's jar exports the whole C API (`nm -D` shows it), so no second native build is needed. Chosen.

## Result

One thread, 4 million rows of four integer and two text columns, best of four runs on a shared AMD EPYC virtual machine:

| Path | Million values/s |
|---|---|
| Table to Java through `ResultSet`, with boxed strings | 4.3 |
| Table to Java vectors through the bridge | 78 |
| Java vectors scanned by a DuckDB aggregate | 225 |
| Parquet to Java vectors | 65 |
| Java vectors to Parquet (V2, zstd level 1) | 18 |

Opening a connection takes 7 µs, so there is no connection pool here. `SELECT 1` as a prepared, streamed query takes 0.4 ms, which is why selective queries avoid DuckDB altogether. Writing Parquet is bound by DuckDB's encoder, not by the bridge, so writers encode several files at once.

## Details that mattered

- **No appender.** A table function scans Java vectors in place, with projection pushdown and an exact cardinality. The tail therefore needs no copy inside DuckDB that must be kept in step with commits, and the same function feeds `COPY ... TO` from a stream. It gets no filter pushdown. Unlike the driver's callbacks, an upcall leaves a DuckDB worker attached to the JVM.
- **Strings in one call.** The C API assigns one string per call. We instead assign the concatenated bytes of the whole vector to row 0, read back where DuckDB put them, and write the 16-byte string headers ourselves. This depends on the documented layout of `duckdb_string_t`; a test compares strings written this way with DuckDB's own literals.
- **Exceptions.** A callback can only pass DuckDB a message. It passes a random token, and the error path exchanges the token for the original exception, so that its SQLSTATE and fields survive.
- **Intervals in Parquet** are a struct of months, days and microseconds, because Parquet's interval type has only unsigned milliseconds.
- **`timestamptz` is DuckDB's plain `TIMESTAMP`** in UTC. The first version used DuckDB's zoned type; we changed it so that only Java applies time zone rules.
- **Threads.** A native call pins the carrier of a virtual thread, so those callers hand each call to a platform thread, and fetch up to 16 chunks per handoff. The same pool applies `SCHED_IDLE`, which DuckDB's workers inherit. In the design experiments that kept small queries at a p99 of 37 ms beside heavy ones, against 173 ms with nice 19 and 8 s with neither.
- **The library file** is deleted as soon as it is mapped. The driver's own loader would leave 71 MB in the temporary directory at each `kill -9`.

## Risk

A wrong assumption about a vector's layout would read arbitrary memory. So result types are compared with the expected types before any read, input vectors are checked before any write, and a test sends every type, with NULLs and extreme values, through a table, a Java function and a Parquet file.

## Planning twice

DuckDB 2.0.1 binds and optimizes a prepared query, and does both again at its start if it scans a table. Its source skips the first optimization if the query calls a function such as `now`.
Adding that as an unused column of one scan gained nothing: 16 short queries, most from TPC-DS at scale 0.3, took 3,490 ms of CPU time with it and 3,420 without. It was not kept.
