# The key join and the paged Parquet layout

## Problem

A MERGE of 500,000 rows into 10 million took 1.6 times DuckDB's time, one of 50 million did not finish in 206 s, and some bulk
statements could starve behind hot upserts ([bulk-writes.md](bulk-writes.md)). DuckDB's hash join decoded all 12 columns of the whole target to
copy 1 row in 20 or 200, its result crossed to Java on one thread, and went back to be encoded at 660 ns a row.

*Idle* figures come from a 32-core AMD EPYC virtual machine, with the whole cluster on 8 cores. *Busy* figures come from 8-core
virtual machines of a loaded host. They are single runs unless several values are given. Phase times come from temporary
timestamps. The current figures are in [the benchmarks](../docs/benchmarks.md#merge).

## Roofline

A row takes 17 bytes in Parquet and 6 to 10 in the key index. The store takes about 300 MB/s on one disk.

| Step, 500,000 rows into 10 million | Estimated CPU | Estimated time on 8 cores | Measured, idle and warm, before the counting sort and early announcements |
|---|---|---|---|
| Decode the source | 45 ns a source row | 3 ms | 17 ms |
| Find and sort the addresses | 40 ns a source row | 3 ms | 21 ms |
| Decode the touched pages, evaluate | 25 ns a target row, 100 ns a source row | 38 ms | 69 ms |
| Encode and index | 150 ns a source row | 9 ms | 119 ms with the upload |
| Upload 14 MB | | 47 ms | |
| Check keys, upload deletes, announce, commit | 4 round trips with syncs | 15 ms | 110 ms |
| Total | | 115 ms | 338 ms |

The best total that we then measured was 260 ms, 2.3 times the estimate. For 5 million rows the upload alone needs 0.45 s, and for
50 million 4.5 s; we measure 1.3 to 2.2 s and 14 to 16 s. There, the 8 cores also serve three storage nodes, and the compaction of
the target, a third of whose rows the MERGE has just deleted.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Files with only the changed columns | Every reader would join column versions, and compaction and the column cache would change too |
| Join on key columns in DuckDB, then gather | It still decodes and hashes every key of the target, spills, and streams through one thread |
| One page for each column, uncompressed, for access to single values | We estimated 45% more storage, and the upload is already the largest term |
| **Merge the keys with the key indexes, and decode only the touched pages, in Java** | Chosen |

The source is read in windows, so memory is bounded without a spill. Each window is matched by the partitioned search that already
checked new keys, whose cost does not grow with the number of overlapping files. The plan above the join is specialized twice, for
matched and for unmatched rows, which removes the `CASE` from every column, and runs through the ordinary executors.

A window whose keys are spread over the whole target decodes every page. It therefore holds up to a sixteenth of the target's rows,
within 3% of the heap. The benchmark's source is in the target's order, so **a large shuffled source is not measured**, and costs
one pass over the target for each window.

Our own writer fixes the rows of a page and the few encodings that the reader must know. On the benchmark's table its
files are 4% larger than DuckDB's (170 against 163 MB). One DuckDB thread needs 8% more CPU time to scan all columns, and 20% more
for a filtered group-by (least of four runs on a loaded machine). We did not try other page sizes.

## Gains

| Change | Effect |
|---|---|
| All changes; three alternating runs, beside two other benchmarks | 500,000 rows, second MERGE: 2.04, 1.33, 1.11 s before, and 0.57, 0.37, 0.44 s after. 5 million: 3.01, 2.11, 2.25 s before, and 1.83, 2.19, 2.22 s after, so **no established gain**. Alone on the machine, 5 million took 1.31 s and, some commits later, 1.87 s; we did not find the cause |
| Key join with the Java writer and reader (not separated), busy | 500,000 into 100 million: 2.01 s to 1.03 s. 5 million into 10 million: 5.12 s to 3.24 s |
| The Java writer, for COPY on a new JVM, busy | **No gain**: 2.03, 2.21, 2.30 million rows/s before, and 2.11, 2.01, 2.11 after. We infer that compiling it costs what it saves |
| Warm-up, idle | First MERGE 0.99 s to 0.54 s; second 0.48 s to 0.43 s |
| Starting the warm-up after the first bulk statement instead of with it | It had cost that COPY 14%: 1.71, 1.86, 1.80 million rows/s against the 2.1 above. The three-run figures in the benchmarks predate this change |
| No key check against the table if the statement replaces its keys, busy | The check and the upload of the deletes took 135 ms in a second MERGE before, and 33 to 51 ms after, in runs with other key types and more warm-up |
| Row groups encoded in parallel, instead of splitting the last file | No gain in time, since one file uploads more slowly than four. Kept, because compaction no longer rewrites the result |
| Counting sort by page instead of `Arrays.parallelSort` | About 40 ms to 5 ms before the JIT compiler has finished, and no change after |
| Deletes announced during the last upload, on a loaded machine | The wait for other nodes fell from about 60 ms to 12 ms |

## Wrong guesses

- **That first-touch memory made the first MERGE slow.** Profiles were full of page faults, but a pre-touched heap on huge pages
  gave 2.40 and 0.79 s against 1.98 and 0.78 s, and a fixed young generation was worse. Repeating the MERGE brought it from 2.1 s to
  0.34 s, with over a sixth of the samples in the compiler. We infer that profiling code, whose counters 8 threads share, is the rest.
  `BulkWarmup` recovers part of it; the first MERGE is still slower than DuckDB's on small tables.
- **That Bloom filters help a bulk lookup.** For ascending integer keys each test is a cache miss and nearly all keys are present, so
  the search now skips the filter for narrow codes. Not timed by itself.

## Catching up with hot upserts

| Form | Before | Now |
|---|---|---|
| `UPDATE ... FROM`, `DELETE ... USING`, `IN`, `EXISTS`, scalar subqueries, common tables | Evaluated in full in each round | Each part that does not read the target is evaluated once and looked up by its join columns (`IndexSites`) |
| A source that reads the target's row with its own key, as in `NOT EXISTS` | Ran again whole, then 40001 | Recomputed by key (`KeyLocality`) |
| A source over 8 million rows, or over the memory budget | Scanned in each round | Fetched by key with file pruning, and cached |

`CatchUpTest` runs 12 such statements under constant updates, with and without enough memory. We did not run it on the old code.

The rounds now run while other nodes prefetch, and full files are announced as they are uploaded. A MERGE of 500,000 rows under load
fell from 1.17 s to 0.70 s over the commits that included the early announcements and the counting sort, but its time alone fell from 0.55 s to 0.34 s, so
the ratio stayed at 2.1, against a goal of 1.5. In the traced run, the statement took 0.6 s and the wait for other nodes 0.56 s, during
which the rounds had caught up. Committing without that wait would meet the goal and make the dashboards load the file while they
wait, so we kept it.

## Known limits

- `RETURNING`, a source that reads other keys of the target, such as `WHERE ts > (SELECT max(ts) FROM target)`, and a concurrent
  write to another table that the statement reads still mean a whole new run, and 40001 under hot upserts. In the last two, no subset of keys
  provably gives the result of a new run.
- Half of a sparse MERGE's CPU time decodes rows that it skips: zstd and delta decoding take about a fifth each.
