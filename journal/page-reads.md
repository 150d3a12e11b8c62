# Reading small pages of many objects

## Problem

Row slots, key indexes, delete runs and projections all turn a request into a few reads of about 4 KiB, in objects that the node has
never read. 2,000 dashboard queries a second need tens of thousands of them. The block cache made each such read cost:

- a quorum read of the object's record, to learn its blob id;
- a read of the object's trailer, for the checksums of its blocks;
- a request of its own, for one or two blocks of 16 KiB, which both sides verified.

## Options

| Option | Verdict |
|---|---|
| Blocks of 4 KiB | Trailers and block states grow fourfold, and the trailer is still read first |
| The blob id in each descriptor, as a hint | It saves one local lookup, but a restore or a move to a bucket makes every hint stale, and each descriptor grows |
| **Pages that carry their own checksum, and a storage node that finds the blob by key** | Chosen |

A page's CRC-32C covers a random seed of its object and its offset. So the reader can take the bytes from any disk: a replica that does not
vote, an old disk, or its own cache. The storage node therefore checks nothing and reads only the page. Every failure, absence included,
goes to the verified read with a quorum, which finds a good copy or names the cause. No rule of the store's protocol changes.

A request has up to 32 ranges, because one thread reads them in sequence: 500 would take 50 ms on a disk with reads of 100 us.
The reader prefers a replica that gets a request anyway. It avoids one whose oldest request or last reply is over twice as late as
another's, plus 10 ms.

A read of many pages is as slow as its slowest node. With at least three requests, it is therefore hedged: if half of them are answered after t,
the others go to another replica at 2t + 1 ms, and later to the third. The gain was not measured by itself.

## Measurements

`PageReadBenchmark`: CPU time of the client and three storage nodes in one process, for a random page of 4 KiB in 500 objects. Three rounds on
a busy machine. The files were in the operating system's cache, and the block path had all records and trailers cached, which favors it.

| Pages at once | Blocks, 16 KB fetched | Pages, 4 KB fetched |
|---|---|---|
| 1 | 325, 202, 194 us | 244, 224, 245 us |
| 8 | 131, 102, 158 us | 39, 30, 52 us |
| 500 | 73, 61, 78 us | 19, 19, 23 us |

A single read gains no CPU time. The gain is in sharing a request, so a format should ask for all pages of one level together.
80,000 pages a second in groups of 8 take about 3 cores in all.

## What remains

- Fetched pages are cached only in the heap. On S3, a tier on the node's disk would save requests.
- Pages do not go through the group cache, and concurrent readers of one uncached page each fetch it.
- A replica that returns a damaged page learns of the damage only from a verified read or its scrubber.
