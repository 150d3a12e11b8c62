# Bulk writes: COPY and MERGE

The goals were a COPY twice as fast as PostgreSQL's, a MERGE twice as fast as DuckDB's, and a MERGE under hot upserts within
1.5 times its time alone. This entry describes the first version, which met only the first. [key-join.md](key-join.md) continues it.

*Idle* figures come from a 32-core AMD EPYC virtual machine that ran nothing else, with the cluster on 28 cores. *Shared*
figures come from the same kind of machine at a load average of 25 to 60. Each is a single run on a young JVM. Phase times
come from temporary timestamps in the writer.

## COPY

One thread split and parsed all input, at about 1.2 million rows/s (shared), while the encoders idled. Now the connection's
thread only finds row boundaries, 8 bytes at a time, and workers decode blocks of 500 kB. Boundaries cannot be guessed from
the middle of the input, because a CSV line break may be quoted. The first block is decoded by the caller, so a small COPY has
no handoff, and the later blocks learn the header and the line ending from it. Line numbers are summed as blocks are consumed.

| 12 columns with a primary key | Wharf | PostgreSQL 18 |
|---|---|---|
| 10 million rows, idle | 2.68 million rows/s (253 MB/s) | |
| 5 million rows, shared | 1,210,000 rows/s | 435,000 rows/s |

We did not time the old decoder on the idle machine, so the gain of this change alone is not separated from the machine's load.

**Roofline.** One core parses about 1.2 million rows/s and one encodes about 1.5 million, so 6 cores that do both reach about
4 million rows/s before indexing and uploading. We are at two thirds of that.

## MERGE without load

Into 10 million rows, idle, in seconds:

| Source rows | Join and stream | Last files | Key check | Announce and commit | Total | DuckDB, 6 cores |
|---|---|---|---|---|---|---|
| 500,000, first | 0.66 | 0.20 | 0.19 | 0.09 | 1.26 | 0.59 |
| 500,000, second | 0.51 | 0.17 | 0.06 | 0.06 | 0.81 | 0.50 |
| 5 million, second | 1.39 | 0.33 | 0.10 | 0.03 | 1.86 | |

So the small MERGE takes 1.6 times DuckDB's time, where the goal was half. The source touches every page of the target, and a new
row version needs all 12 columns, so the join decodes the whole table. DuckDB reads the key and writes two columns. Encoding
500,000 rows on 6 cores would take 0.06 s; the decoding is the limit, and only files that hold just the changed columns would
avoid it. That is a change of format, which we did not make. For 5 million rows, [row-identity.md](row-identity.md) has about
twice DuckDB's speed on a shared machine, but we could not repeat that: with 4 shared cores for `etl` and 16 for DuckDB, the
warm MERGE took 4.69 s against 2.17 s.

Two MERGE statements of 50 million rows into 100 million did not both finish within our limit of 206 s, on 4 shared cores where the
join runs at idle priority. Memory was bounded: a peak of 6.0 GB resident with a heap of 4.2 GB, and 7 GB spilled.

**No clear gain:** huge pages and a heap that never shrinks on the `etl` node gave 2.59 million rows/s for COPY, and 0.74 s and
1.73 s for the warm MERGE statements. That is within the noise of one run, so we left the options alone.

## MERGE under ingest with hot keys

Why did a MERGE of 500,000 rows take 4 s under load, and 0.8 s alone?

1. **Catch-up rounds read the whole target.** The query for the changed keys either scanned all files, or made the local
   executor load every column of the table into the heap, which was 20% of the node's samples. The live row of a changed key is
   always in a segment that is newer than the previous round, so the query now sees only those. The source is indexed at the first
   busy round, in a chained hash table over the original batches instead of a sorted copy. Cache loading fell to 5% of the samples.
   Catch-up took 1.6 s both before and after on the shared machine, and 0.76 s after on the idle one, so the gain in time is not
   established. What changed is that a round no longer costs time in the size of the table.
2. **The writer waited for every node's prefetch.** On the idle machine, that was 2.5 s of 4.17 s, against 0.11 s without load;
   the statement itself took 0.87 s. We infer, but did not trace, that the slowest were `dev` and `science`, whose few cores were
   busy scanning. A node now makes the writer wait only if it has recently answered a quick query on the table. We have only a
   shared run after this change: 5.3 s against 1.2 s alone, with an ingest p99 of 5 s before the MERGE, which shows nothing.

Even without that wait, the statement and its catch-up add up to 1.6 s, twice the time alone. The next step is to overlap the
first round with the announcement.

PostgreSQL's MERGE deadlocked with the upserts on every retry for 30 s. The benchmark now retries it under a table lock, which
completed in 27 s in all, with an ingest p99 of 25 s (2 million rows, shared).
