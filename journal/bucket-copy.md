# COPY from and to buckets

Data entered only through a client's connection, so one client's parser and one node bounded every load.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where locations live | The configuration, with a required key | DDL would put secrets into the catalog, its backups and the query history, and would let SQL name a host |
| Division | Tasks of the scheduler of distributed writes | One reader that feeds `COPY FROM STDIN` stays on one node |
| Loaded files and rejected rows | Ordinary tables, written in the same transaction | Hidden state needs its own privileges, dump, reset and format. A primary key already stops two concurrent loads |
| A replaced file | An error | Skipping it may lose rows, and loading it may repeat them |
| The row that violates a check | Bisection of the failed batch | A line number column would cost every good row |
| Defaults of missing columns | One flag for each column that has a default | A plan for each set of columns does not fit JSON, where the set changes with each line |

None of the rejected options was built or measured.

## Measurements

4.8 million rows of 8 columns in 12 files, into a table without a key. One node with a heap of 3 GB read MinIO; DuckDB 1.5.6 with 4 threads rewrote the same
files from local disk to Parquet. They alternated on 4 cores of an overloaded machine, so the figures are CPU seconds of the compute node or DuckDB, without
MinIO and the storage nodes.

| Format | DuckDB | Wharf, first version | Wharf, first run | Wharf, runs 2 to 4 |
|---|---|---|---|---|
| Parquet | 2.7 to 3.3 | 4.5 to 5.0 | 12.6, in a cold JVM | 4.9 to 5.5 |
| CSV with `FORMAT csv` | 5.0 to 6.9 | 5.3 to 5.6 | 7.8 | 4.3 to 5.8 |
| JSON lines | 6.4 to 7.5 | 12.7 to 13.2 | 12.8 | 8.1 to 9.7 |
| CSV without `FORMAT` | 5.7 to 7.6 | 16.3 to 16.5 | 16.8 | 12.3 to 15.0 |

JSON gained from copying ASCII tokens without a string, and CSV from removing two streams for each record. The first version ran half as many
tasks as cores, as queries do; the gain in elapsed time from one for each core was not measurable here. The target was 1.5 times DuckDB. Parquet misses it at 1.6 to 1.9,
with a flat profile, and CSV without `FORMAT` at over 2, which is mostly Commons CSV and its strings.

On four nodes that shared those cores, each used 1.1 to 2.1 s for CSV and 1.8 to 3.9 s for Parquet, after the first run. So the work divides evenly, but
Parquet's total nearly doubled. The guess is compilation in four JVMs for so small an input. The elapsed time on four machines was not measured.

A table with a serial column loads on one node, because the call of its generator cannot be encoded for another.
