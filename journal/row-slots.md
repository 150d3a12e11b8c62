# Row slots

## The problem

A row of an uncached file cost a page of each of its columns, after the file's trailer and offset indexes: 365 to 390 KB in 13 ranges. With millions of files, the first read of a file
is the normal case. An upsert of 500 old keys fetched 126 MB and took 360 to 390 ms of CPU, so a node managed about 1,400 such rows a second on one core.

The goal was one small read that needs nothing but the file's descriptor, within a budget of 80 stored bytes a row for the reference table with its projections and an index.

## Options

| Option | A row | Stored bytes a row | Why not |
|---|---|---|---|
| Pages of 512 rows | 22 ranges, 15 KB, after 311 KB of page index | 2 more | Scans take 2.1 to 2.4 times as long, and the metadata grows |
| Uncompressed, addressable columns | Over 22 ranges of a few bytes | 37 more | A range costs about 20 us of CPU on the two nodes, whatever its size |
| Extracting the row on a storage node | 1 request, 27 disk blocks | None | It moves decoding to CPU that all groups share, and does not exist on S3 |
| Partial rows for every update | The key and the indexed columns | None | The upsert still fetched a quarter as much, and scans of inherited columns twice as much |
| Slots that are row batches of 144 rows | 1 range of 4 KB | 28.5 more | Over the budget |
| **Slots with their own encoding** | 1 range of 3.2 KB | 16.5 more | Chosen |
| Slots only in recent files | The same for recent rows | 16.5 times their share | Removing them rewrites the file, and the first lookup of an old row costs 100 times as much. The workload reaches rows of any age |

The first five rows are from a prototype on other data of the same shape. Slots are instead omitted where nothing can look a row up: in tables without a primary key or an index, and in
files of under 1 MB. There is no setting.

A dictionary for the whole file was rejected. In the file it is a second read, and in the descriptor it is heap on every node for every file.

## The encoding

200,000 rows of the 15 reference columns, on one thread. Times are the thread's CPU time in the best of 12 runs, and decoding is that of all columns of one row. Each line changes one thing.

| Variant | Slot | Bytes a row | Overflows | Encoding, a row | Decoding |
|---|---|---|---|---|---|
| **Chosen** | 3.2 KB, 196 rows | 16.5 | 0.2% | 334 ns | 2.5 us |
| Half the size | 1.6 KB, 88 rows | 18.0 | 0.04% | 337 ns | 3.5 us |
| Twice the size | 6.5 KB, 411 rows | 15.8 | 0.2% | 221 ns | 2.2 us |
| zstd instead of cutting numbers out of strings | 3.2 KB, 118 rows | 26.8 | 0.2% | 339 ns | 10.2 us |
| No exceptions for outliers, such as late rows | 4.0 KB, 157 rows | 25.4 | None | 318 ns | 2.2 us |
| No slope | 3.8 KB, 162 rows | 23.4 | None | 228 ns | 1.5 us |

The times vary by a third between runs. Twice the size would leave nothing of 8 KB for the key and the mask. Strings without such structure take about what zstd gives them.

Parquet takes 20.5 bytes and 171 ns a row for the same data, and row batches of 144 rows 31.5 bytes before padding.

- **The size of a slot is chosen after all are encoded.** A size of exactly 4 KiB needs a margin for the variance, and a sample can be wrong. Pages have any length, so the writer takes the size that
  minimizes padding plus eight slots for each overflow.
- **An overflow continues in a second page** instead of falling back to the columns. A fallback costs over 100 slots, so 1% of overflows would double the mean.
- **Numbers are cut out of strings.** Codes, JSON and messages are a few templates with numbers, which become a dictionary and integers. The idea is that of log compressors such as CLP. Each column tries six formats on one slot in 128.
- **Values of over 1 KiB are only in their columns.** A neighbor is then read without them. An update of a table with such a column writes a [partial row](partial-rows.md), however narrow the table is,
  so it neither fetches nor copies the value. The plan of a write depends on that set of columns, and is bound again when it changes. Materialization still copies the value later.

## Results

A local cluster on four cores, 20 million rows in 20 files, caches of 25 + 25 MB. The machine's load average was 25 to 200, so bytes are reliable, and CPU times vary by a third. They exclude the JIT compiler,
and include the idle use of 0.06 cores on the compute node and 0.17 on storage. The builds ran one after the other, not alternately. The new one has [key slots](cold-key-lookups.md) and [page reads](page-reads.md) too.

| Request | 0.6: fetched, ranges, CPU, storage CPU | Now |
|---|---|---|
| Row by key | 365 to 388 KB, 13, 2.1 to 4.2 ms, 1.1 to 1.7 ms | 3.4 KB, 1.9, 0.9 to 3.0 ms, 0.4 to 1.3 ms |
| Upsert of 500 old keys | 126 MB, 3,450, 361 to 388 ms, 273 to 292 ms | 1.6 MB, 700, 15 to 27 ms, 10 to 17 ms |
| The same, first calls | 590 ms | 28 to 53 ms |
| `MERGE` of one row in 2,000 | 461 to 479 MB, 730, 1.1 to 1.9 s, 0.7 s | 35 MB, 18,000, 0.25 to 0.7 s, 0.1 to 0.35 s |
| `MERGE` of one row in 20 | 480 MB, 1,250, 3.8 to 5.1 s, 1.2 s | 430 MB, 2,500, 5.5 to 5.9 s, 1.4 s |
| Scan of three columns | 178 MB, 600, 1.0 to 2.0 s, 0.5 s | 181 MB, 610 to 670, 1.2 to 2.8 s, 0.4 to 1.1 s |
| Load of a million rows | 2.3 s elapsed, 1.1 s, 0.7 s | 2.5 to 2.7 s elapsed (4.6 s at a load average of 190), 2.0 to 2.1 s, 0.8 to 1.1 s |
| Stored bytes a row | 20.5, and 6 of key indexes | 37.4 |

**Bulk writes pay for it.** A load uses 80% more CPU on its node, without the query worker. Encoding the slots explains 0.33 of the 0.9 us a row; the rest includes the checksums and the upload of 40% more bytes, and was not divided further.

On 31 machines with a billion rows in 1,069 files, a lookup fetched 2.3 KB with 1.1 ms of CPU, and files took 37.1 of 72.4 stored bytes a row.

## What was wrong at first

- **The cost model counted whole files.** A slice of a dense `MERGE` covers a quarter of a file, so slots won against the whole file's columns: 100,000 ranges and 5.2 to 6.6 s of CPU, against 3.8 to 5.1 s before. It now counts the pages between the first and the last row.
- **The exact count of missing bytes cost more than the read.** Listing the chunks of a file with a cached footer, three times for each file, was 13% of an ingest node's CPU on the billion rows. One missing column now decides.
- **Removed values were read again.** A full page cache admits a page at its second miss, so projections fetched each slot of an upsert twice, in a second round trip; that was 11% of the CPU. A point write now reads those columns with its target rows.
- **A transaction's second batch was read again at its commit,** because only a first statement kept its target rows.
- **Most parts of a distributed `MERGE` could not run as key joins,** as the code showed. A node runs up to eight parts and had permits for two joins. A join with a small source now takes a quarter of a permit.
- A test with 1,000 files measured nothing, because compaction had merged them into 27.

The gains of the second to the fifth were not measured by themselves; the shares are from profiles.

## What remains

- On the billion rows, before those four changes, upserts had a median of 63 ms and a p99 of 155 to 170 ms, against the goal of 50. An upsert has up to four dependent reads, each as slow as the slowest of its storage nodes: the key slot, the mask, the
  leaf of a run and the row slot. The key slot and the leaf [now overlap](contended-writes.md).
- The `MERGE` of 500,000 rows took 16.4 s and about 4.5 GB, against 8 s and 4 GB. [Bulk writes](bulk-commits.md) continues with it, and with the cost of encoding slots.
- With random integer keys, the reference table takes 121 bytes a row instead of 78: 67 in files, and 10 in the runs of the key.
- The bases of partial rows are read by several threads, with one request for each file. Slots and pages are cached only in the heap.
