# Primary-key index

## Problem

Every ingest batch must check 500 keys against the whole table, an upsert must find the old rows, and a MERGE must prove
hundreds of millions of new keys unique. The data is immutable Parquet, and any node may write.

## Options

An early experiment checked one 500-key batch against 50 million bigint keys:

| Keys | DuckDB semi join, 25 files, 6 threads | Java index, 25 files, 1 thread | Java index, 500 files |
|---|---|---|---|
| Increasing, new | 15 ms | 0.013 ms | 0.007 ms |
| Random, new | 188 ms | 0.88 ms | 19.5 ms |
| Random, existing | 187 ms | 1.9 ms | 20.8 ms |

At 100 batches a second, DuckDB would need about 97 cores. A mutable index for the whole table was not built: each writing
node would have to maintain it through every bulk commit, and keep versions of it for old snapshots. So each file has an
immutable sidecar index, which the writer's group builds, and each tail chunk has a hash table.

## Design

- **Sorted by a 64-bit code**, which is the key itself or a hash of it. One radix sort, one search and one merge then serve
  all key types. A hash match is confirmed against the key's bytes. Hash order loses range pruning, so ranges are kept
  separately on the keys' first 16 bytes. Keys that differ only after 16 bytes are not pruned.
- **Each node of the segment tree holds the range of its subtree.** A batch is sorted once, and each subtree gets only the keys in its range.
- **A 16-bit-per-key Bloom filter with 16-byte blocks.** A key's bit masks are computed once for all files.
- **Codes take 4 bytes if their range allows, and positions are omitted if the rows are in key order:** 6 bytes a key for a
  sequential load, 14 for random bigints.
- **Bulk checks partition the code space**, so that about 16,000 new keys fit a hash table in the CPU cache and each index
  is read once, sequentially. Merging each new file with each old one would cost the product of their numbers.
- **A primary key that is added later** gets indexes built locally on demand. Uploading them with the DDL would make it
  conflict with every concurrent compaction.

## Measurements

```sh
mvn -q -pl table -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt
java --enable-native-access=ALL-UNNAMED -Xms12g -Xmx12g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=8 \
    -cp "table/target/test-classes:table/target/classes:$(cat table/target/classpath.txt)" \
    io.wharf.table.TableBenchmark 50000000 increasing    # or: random
```

50 million rows in 105 files, after eight MERGEs and 20 flushes without compaction, so that about half of the files overlap
even with increasing keys. Medians of one run each on a shared 32-core machine; its load average was above 60 during the
random run.

| Operation | Increasing keys | Random keys |
|---|---|---|
| 1 new key | 0.2 µs | 27 µs |
| 1 existing key | 8 µs | 20 µs |
| 500 new keys | 5 µs | 2.7 ms |
| 500 existing keys | 1.1 ms | 3.4 ms |
| 400 new and 100 hot keys | 0.18 ms | 2.3 ms |
| 1 new key, with 1 million more files outside its range | 0.2 µs | |

The roofline for random keys is one cache miss for each key and overlapping file. With ten misses in flight that would be
about 10 ns; we measure 50 ns, probably because each probe also misses the TLB. The cost is linear in the overlapping files:
at 100 files, the reference ingest with random keys takes about half a core.

## What worked and what did not

- **Check an upsert's keys before its own deletes.** The first version searched the table with the statement's deletes
  applied. A hot key was then absent, and has a dead version in every flushed file, so the search visited all of them.
  Searching the unmodified table stops at the newest version, whose address is then tested against the deletes. Writing a
  500-row batch went from 800 µs to 180 µs, in runs that also differed in heap pre-touching.
- **Interpolating within the fences** instead of a binary search showed no gain: 500 existing keys took 1.13 ms in 90 files
  before and 1.14 ms in 105 files after. The Bloom probes dominate, not the final search.
- **Cold indexes are deferred**, then downloaded eight at a time and only if a key in their range is still unfound. Not timed.

## Shared filters

With random keys, each insert probed every file and tail chunk. Now a node adds a segment's keys to a Bloom filter that many
segments share, once searches for absent keys have cost about as much as that. A search probes each shared filter once, and gives a
member only the keys that passed.

- A filter only gains bits, so it is right for every snapshot, and no stored format changes.
- Keys that a flush or compaction moves within one filter's lifetime use no more of it. Increasing keys never cause a filter.
- Each filter is four times as large as all earlier ones, up to 256 MiB. They are outside the heap, because its growth can stall a node.
- Rejected by reasoning: a hash table from keys to blocks of row ids. It would also direct the search for an existing key, but takes
  two to three times the memory, and a fenced owner's state can give one id to two rows.

| 500 new random keys, 300 files of 100,000 rows, alternating on a busy 32-core machine | Median, ms |
|---|---|
| Each file's own filter | 13.6, 11.6, 10.6 |
| Shared filters | 0.47, 0.48, 0.48 |

With uuid keys at 280,000 rows/s and 24 million rows, the searches took 12% of the ingest node, and adding keys 3.6%.

A search also used to probe each file's filter for the keys that it had already found. It now iterates over a bit set of the
pending keys. That was not timed by itself.

## Not done

- Lookups download a whole index. The layout allows range reads of a filter block or of 128 entries, but nothing uses them.
- A search still visits each overlapping segment, and probes it for the false positives of its shared filter. An existing key that
  was not updated recently is probed in about half of that filter's members.
