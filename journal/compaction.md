# Flush and compaction

## Problem

Ingest appends 50,000 to 500,000 rows/s to a tail that every reading node holds in memory, and the owner refuses writes when a database's tail reaches 256 MB. So chunks must become files within seconds. A chunk seals at 60,000 rows, which would be 3,000 files an hour at the reference load. The design experiments showed what that costs: checking 500 random keys took 0.9 ms against 25 files and 19.5 ms against 500.

Rewriting is not free for other groups either. Each new file is downloaded and indexed by the nodes that read or write the table, so write amplification is paid on the dashboard nodes too.

## Design

Flush and compaction are one operation: concatenate segments that are adjacent in row id order, without their deleted rows. Keeping the order keeps files clustered by commit time, which is what lets readers prune by time and by increasing keys.

| Task | When | Input |
|---|---|---|
| Seal | An open chunk of at least 1 MB has not grown for 10 s, or the database's tails reach a quarter of the limit | The open chunk |
| Flush | A chunk is sealed | All sealed chunks, so a backlog is flushed in larger steps. A cap of one file limited flushes to about 250,000 rows/s whenever their announcements timed out |
| Merge | Four or more adjacent files under 500,000 live rows would together triple the largest of them, or no further file fits in 1 million rows | Those files |
| Purge | More than 30% of a file's rows are deleted | That file |

A table runs one flush and one compaction at a time, on separate thread pools, so that a long merge never delays a flush. After a purge, the table's compaction pauses for as long as the purge took.

## Numbers

The policy, simulated over 2,000 flushes (`CompactionPolicyTest`):

| Rows per flush | Rewrites of each row after its flush | Files at the end | Rows |
|---|---|---|---|
| 60,000 | 1.66 | 168 | 120 million |
| 60,000 to 250,000 | 1.03 | 414 | 310 million |
| 1 to 500,000 | 1.00 | 576 | 502 million |
| 1 to 2,000 | 4.40 | 8 | 2 million |

On a local cluster on a heavily shared machine, at about 110,000 rows/s with random keys and a MERGE, a flush of one chunk usually took 0.3 to 1.2 s, including the wait for the other nodes' prefetch, and no flush found more than two sealed chunks. Merges to 230,000 rows took about 1 s, and to 900,000 rows about 2 s.

At 600,000 rows/s, on 2 cores of a shared machine, the maintenance node used 0.8 cores. A flush of 720,000 new rows took 0.34 to 0.9 s, and one of 29,000 updated rows 0.07 to 0.5 s, twice a second. The log showed two faults of the design, whose fixes were not timed by themselves:

- A flush kept one of two threads while other nodes prefetched its file. At 3 s for a slow follower, that allows 0.6 flushes a second where this load needs 2.7, so one slow group could fill the tail. A flush now holds a permit only while it writes, and the owner ends its wait at half of the tail limit.
- Each flush of updated rows pushes the earlier ones over the purge threshold, so about three purges ran each second. Chosen by deleted fraction, these small files could starve the purge of a large one. The choice is now by the number of deleted rows.

## Options that we rejected, by reasoning and not by measurement

- **Leveled compaction by key.** It would help random keys, but it rewrites each row ten times or more, and destroys the clustering by time.
- **Merging any four small files.** One growing file would absorb every three new ones, and be rewritten each time. The rule that a merge must triple its largest input makes the number of rewrites logarithmic.
- **A low purge threshold.** A MERGE of 500,000 rows into 100 million touches every file and deletes 0.4% of each. The experiments measured scans with a mask at 1.2 to 1.5 times the clean time for 0.1% deleted and 1.2 to 1.9 times for 10%, so purging early would rewrite the whole table to gain little. At 30%, a purge writes at most 2.3 rows for each row that it removes.
- **Files of 2 to 4 million rows.** That is one more tier, so one more rewrite of every row, and a file is also the unit of prefetch and of parallel encoding. The policy takes its target from the writer's file size, so the two cannot disagree.
- **Sealing every idle tail.** A small dimension table is faster to read from memory than from a tiny file.

## Finding work without polling

The responsible node is chosen for each database by rendezvous hashing within the `maintenance` group, or within another group when that has no node. It reads the owners' heartbeats once a second, which list the latest version of each database, and opens a snapshot only of databases that changed or have work pending. While a database is active, it is inspected every 100 ms from the pushed versions, without a storage request.

## Known limits

- An inspection walks all of a table's segments, so its cost grows with the file count.
- A small file between two large ones is never merged. The file count stays within about twice the number of large files.
- A bulk write's files that reached the writer's byte limit with few rows can be [rewritten once](bugs/ownership/compaction-repeats-after-restart.md).
