# Keyed statements on wide rows ended their node

**Found by** a model-run tester of the SQL fixes. The developer found the other forms by reading.

**Symptoms.** With a heap of 1 GiB, an `UPDATE`, upsert or `SELECT FOR UPDATE` of 10,000 listed keys with rows of 24 kB ran out of heap. The same rows by range worked.

**Cause.** Point writes, the slices of key joins and page scans, lookups in cold files and loads of the column cache were bounded by rows only.

**Fix.** A point write stops collecting rows at 16 MiB, and streams them from its query instead; a driver's batch then runs one by one. Key joins and page scans read about 4 MiB at a time,
by each file's mean value sizes. A lookup or a cached column of over a sixteenth of the heap goes to DuckDB. Expressions that expand one batch of a key join beyond that get 53200.

**Limit.** Mean sizes miss a few large values among many small ones. Key joins, page scans and rewrites now [divide such reads](inherited-values-exhaust-heap.md) by their real size.

The unread results of a key join were bounded only by the number of cores. With 32 cores and a heap of 1 GiB, `WideRowTest.readsSkewedValuesInSlices` ended its node in 3 of 15 runs of its statements; heap dumps had
500 MB of batches. A stream now has at most one pending task for each 64 MiB of heap.

**Cost.** A key join uses fewer workers on a node with under 64 MiB of heap for each core; this was not timed. A wide point write reads its first 16 MiB twice, and may skip serial values.

**Test.** `WideRowTest`.
