# Flushes and compactions exhausted a small heap

**Found by** a model-run tester of storage.

**Symptoms.** A node with a heap of 1 GiB took over maintenance beside ingest of 1 kB rows, its disk filled, and it exited: in 2 of the tester's 3 runs, and 1 of 7 later ones.

**Cause.** A heap dump had 828 MB of arrays, of which the write buffer's budget counted about 120 MB.

- 391 MB were tail chunks, against a tail limit of 128 MiB. Each rewrite kept its whole snapshot, with rows that were flushed since, and so did the last snapshot without a due
  compaction, for as long as compactions failed. An array that doubles also takes up to 32 MB for a chunk of 17 MB.
- 207 MB were copies made for encoding: the column, its pages, and compressed pages in arrays of the uncompressed size.

**Fix.** A rewrite keeps its pin and inputs, but not the snapshot. A settled snapshot with a large tail is dropped once a compaction is due. Large arrays grow by a quarter. A page
is freed once it is compressed, compressed pages are trimmed, and the row groups that are being encoded have a memory limit. The largest of about 40 samples of the live heap
fell from 555 MB to 349 MB.

**Cost.** More copying while a vector grows beyond 4 MiB, and less parallel encoding of wide rows on small heaps. Not measured.

**Test.** `RewriteHeapTest`, for the snapshot. The other parts have no test of their own.
