# Updated rows, flushes and the bytes of a row

## Problem

On 24 cores, 8x the reference load built a backlog of 15 to 23 s. An earlier profile had shown why the cost grows with a table's age:
an upsert appends rows with old keys and timestamps to the same tail as new rows, so the bounds of every new file reach back to the hot
rows. The query mix cost 168 to 213 us on a bulk-loaded table and 390 to 560 us on an ingested one. A row cost 19 to 30 us across the
cluster against a roofline of 3, and 17.6 bytes of Parquet caused about 900 written bytes.

## Changes

| Change | Gain by itself |
|---|---|
| A row id space for updated rows, with its own tail and files | In a throwaway prototype, paired: query CPU 1.6x lower at 8 million rows and 2x at 16 million. The real one was not measured alone |
| Flushes of up to one full file, several at once. A flush of 714,000 rows needs no merge | Not measured alone |
| A checkpoint waits until the log is twice its tail | Not measured alone |
| zstd for the strings of inline rows | Each storage node wrote 33, 26 and 21 MB/s instead of 39, 31 and 26, in alternating runs on an 8-core virtual machine. Both versions were overloaded there, so the rates of rows differ |

Together, at 8x on 10 million rows and 24 cores, with the MERGE and the scans (e64e3d0 against e765a81, three alternating runs of 50 s):

| | Before | After |
|---|---|---|
| Worse p99 from the start of the MERGE, ms | 23,331; 15,466; 20,972 | 127; 43; 36 |
| Ingest p99 before the MERGE, 25 to 40 s after the load began, ms | 28,574; 17,039; 25,297 | 1,901; 147; 553 |
| Written by each storage node, MB/s | 108; 116; 95 | 67; 61; 65 |
| Cores of the dashboards node | 6.3; 6.2; 5.9 | 5.4; 4.9; 5.1 |

## Routing

The prototype sent a whole commit to the new space if it deleted anything, but upserts also insert. Looking every key up again would cost
0.2 ms or more for each statement. So the writer looks keys up only if it deletes some rows and adds more, and puts the updated rows last. The
commit holds their count, so followers decide nothing. A table of one segment keeps a single tail, since it has nothing to prune.

Updates of keys from all of history still give files whose bounds cover everything. Sorting them at compaction would help, but a row's
position must follow its id.

## Wrong guesses

- Concurrent flushes first took all sealed chunks, and counted the chunks in flight as pressure to flush more. Under overload that gave
  small files again, and a maintenance node with a heap of 1 GiB failed, probably out of memory. A flush now takes at most one file's rows, and
  the tail limit follows the owner's heap.
- An 8-core virtual machine at 5x was meant to stand in for 24 cores at 20x. Both versions collapsed there, even at 3x. About 40% of the ingest
  node's CPU samples were the JIT compiler's, 30 to 50 s after the load began.

## The next limits

At 14x (6074fa6, 5 million rows, 24 cores), ingest built a backlog of over 20 s in every run, while storage wrote about as much as at 8x.

| Process | Cores used, of its share |
|---|---|
| Dashboards | 6.8 to 7.2 of 8. In a profile at 12x, summaries of small windows took 29%; 51dc658 scans those instead |
| Ingest | 2.6 to 2.8 of 5. At 12x, its sessions mostly waited for commits |
| Storage, all three | 1.2 of 3 |
| Maintenance | 0.8 of 2 |

The limit of ingest is not isolated. The benchmark has 20 insert connections, so 14x needs a mean latency under 18 ms, and the client used 6 to 7
of its 8 cores at 10x already. A query costs about 250 us against a roofline of 45. The disk's limit was not measured.

Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) lowered the ingest node's CPU at 2x on 8-core machines from 0.94,
0.99 and 1.50 user cores to 0.88, 0.84 and 0.76. At 14x on 24 cores the dashboards node used more with it, 7.6 to 7.7 cores in two runs, so it was not
adopted. Compact object headers gained nothing.

Single-row commits fell from 46,155, 50,352 and 49,047 a second at 9e5e6f6 to 39,665, 37,242 and 28,303 at e435b8d, and the MERGE at 1x rose from
1.01, 1.03 and 1.35 s to 1.45, 1.53 and 1.64, in alternating runs. The candidates are the smaller shares of cores for storage, `etl` and `science`, the
witness and the session scheduler. They were not separated.
