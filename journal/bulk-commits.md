# Bulk writes with projections and indexes

## Problem

A `MERGE` of 500 million rows into the reference table makes 1.8 billion projection entries and 500 million B-tree entries, and should take 120 s on eight nodes of 8 cores.
Only its rows were divided among the nodes. The coordinator did the rest alone, and the commit left the B-tree a run for each file.

| Before | Evidence |
|---|---|
| A part read its files and its deleted rows again, and the coordinator merged the runs of all parts. It planned that merge with two serial page reads for each run and range | A `MERGE` of 500,000 rows into 4.3 billion took 15.3 s on eight nodes, of which its 271 parts took 3.1 s |
| Totals were computed up to three times for each entry | The code |
| One B-tree run for each file | A load of a billion rows left 1,037, and a search fetched 199 KB |
| The coordinator marked each deleted row, and uploaded all masks | 11 to 15 s after the last part of [the large run](distributed-writes.md#the-large-runs) |
| Each round of the commit encoded the deletes of all files | The table under [the last round](#the-last-round) |

Unless stated otherwise, the figures are CPU times on 4 cores of a machine with a load average of 50 to 90. They vary by a third.

## Projections

| Option | Result |
|---|---|
| Each part commits its run | 300 runs, and an answer's bytes follow their number |
| Send unsorted entries to the node of their key range | The ranges must be known before the first row, and a lost node loses the entries of finished parts. Not built |
| Sort a whole part at once, and encode it once | 0.5 GB of raw entries for each running part, twice during the sort. It would save about a quarter. Not built |
| **Parts upload runs without totals, and all nodes merge them by key range** | Chosen. A task only uploads, so it can run again anywhere. The price is a second replicated upload |

An entry is still encoded three times: in a sorted portion of 4 MB, in its part's spill, and in the final run, which alone has totals. A statement on one node skips the spill
while its portions fit a 64th of the heap. On one warm thread, for old and new versions of 1.6 million rows in 8 parts:

| ns an entry | Sort and encode | Spill | Final merge |
|---|---|---|---|
| (customer, time) | 171 | 185 | 205 |
| (time), five groupings | 105 | 118 | 290 |

So 1.8 billion entries need about 1,000 core-seconds, or 15 s of 64 cores. That is computed, not run.

**The old values come from the key join.** It reads the projected columns with the others, and they accompany its batch of changes to the writer.

| Option | Why not |
|---|---|
| Old values as further outputs of the plan | They would pass through DuckDB, which must then return every numeric scale and `jsonb` text exactly, or entries would not cancel |
| Let the writer read them right after the join | A full page cache admits a slot only at its second miss |

The delta is still derived from the two trees of segments. The collected rows only replace the reads of those segments whose changed rows they match in number; after any mismatch
all rows are read. An old and a new version are sorted together, so an update of other columns uploads no entry.

`MERGE` of 1.16 million rows into 4.8 million, on two nodes, with two projections and a B-tree. CPU seconds of both nodes in the second to fourth run; the builds did not alternate:

| | Without indexes | With them | Runs added: each projection; B-tree |
|---|---|---|---|
| Before | 5.2, 4.8, 4.3 | 16.4, 15.0, 12.5 | 1; one for each file |
| With this section and the next | 4.1, 4.4, 3.7 | 9.9, 10.9, 12.7 | 1; 1 |

The gain in CPU is small, and includes the added B-tree merge. What changed is that no step runs on one node.

## B-trees

Each file keeps its own run, which the transaction's unique checks need. The statement also merges them, with ids that count from its first file, and the commit puts the result
into that file's descriptor. The owner and earlier releases add it like any file's run, so no format changed. If the commit drops a file whose rows were all deleted again, the ids would shift, and it sends the files' own runs.

Sorting and writing a file's run was 12 to 19% of the Java samples of a large `MERGE`, mostly cache misses. Loading the next words of all ties, and blocks of 256 entries, in loops of their own took
a million tracking codes from 132 + 306 to 81 + 126 ns an entry.

## Dividing the write

**The first run on 4.3 billion rows failed after 318 s, with a full disk.** Its source of 490 million rows had files that spanned many keys, and was under an eighth of the target. So it counted as small:
each of only 8 parts read all of it. No part finished within 12 s, so the scheduler copied each. A node's third task found no permit for a key join, and spilled a hash join of 540 million rows.
After 240 s the connections of the workers closed. The cause of that was not found.

| Change | |
|---|---|
| An input is small only up to 32 million rows, and is otherwise sorted | A source is clustered while a range reads no more of it than of the target |
| No task is copied before one has finished | |
| A key join waits for a permit, for a second per million target rows | It takes only the permits that its windows can fill |
| Parts upload the masks of the files that they change densely | The coordinator reads a layer only if another part has changed the same file |
| Files with consecutive keys get no key index | Computing and searching those indexes was 14% of the samples of one worker |

### Few rows, and random keys

A key join's work follows its source, so such a write is divided by the source's keys: 500,000 rows give 8 parts instead of 271. A part gets the runs of the primary key, and the row ids of the files.

With random keys, the earlier division sorted both inputs. For 1.16 million rows into 4.8 million with `uuid` keys, in CPU seconds of compute nodes, query workers and storage:

| | Warm runs |
|---|---|
| One node, in two series | 8.9, 7.6; 10.4, 8.7 |
| Two nodes, sorting both inputs | 34.0, 29.1 |
| Two nodes, dividing the source | 9.5, 10.0 |

Sorting costs four times as much in all, which is why eight small nodes were slower than one. But one node passes over the target once for each window of about 3 million source rows, so its cost is quadratic.
The source is now divided while all nodes together make at most eight passes, or if it has under a 16th of the target's rows. Otherwise both inputs are still sorted.

A source of 50,000 rows took 4.0 and 2.5 s on two nodes, and 1.3 s on one. That table had no runs of its key, so each node searched all files. The sizes at which runs exist were not measured.

Not built: finding the addresses first, by sorting only keys, and then dividing by address. On paper it gains a factor of 1.3 to 1.6, because a `uuid` is half of a stored row and the source is sorted twice.

## The last round

```sh
mvn -q -pl table -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt
java --enable-native-access=ALL-UNNAMED -Xmx8g -XX:+UseZGC \
    -cp "table/target/test-classes:table/target/classes:$(cat table/target/classpath.txt)" \
    io.wharf.table.write.BulkCommitBenchmark 43000 20
```

Median ms of 20 rounds, each after 200 concurrent deletes. The rebase includes reading the pages that those touch.

| Step | 4,300 files, before; after | 43,000 files, before; after |
|---|---|---|
| Rebase | 4; 5 | 35; 25 |
| Encode | 14; 4 | 79; 10 |
| Serialize | 5; 5 | 18; 47, unchanged code |
| Owner: parse, prefetch, list the uploads | 11; 10 | 34; 27 |
| Owner: check and apply, after the reservation | 19; 16 | 99; 115 |

The writer now encodes only the files that changed since its last round. The rest still follows the files, at about 4 us each, and fits the [longest reservation](contended-writes.md) of 150 ms.
Sending the deletes before the reservation was not built: it would move their serialization into the commit loop, and other writers wait for the application anyway.

## Slots

In a profile of a load, row slots took 0.28 us a row, Parquet 0.25, and writing and uploading the file 0.12. Skipping the histogram of widths when a sample shows no outliers, the tests for large values, and the hash of a
repeated string took the encoding from 240 to 190 ns a row, with the same bytes. Slots are also no longer written with a system call each. With two projections and a B-tree, they are about 4% of a load.

A merge no longer compares neighbors from one input. On cached data that took a spill from 185 to 163 ns an entry, or gained nothing. It was kept because such comparisons were 7 to 9% of the large run's samples.

## What remains

- The `MERGE` of 500 million rows has not been timed with these changes.
- A commit that deletes from 43,000 files holds other writers of its table for about 200 ms. From about twice as many files on, it outlasts any reservation.
- A dense `MERGE` of over about 25 million random keys, with heaps of 16 GB, sorts its target, at four times the CPU of ordered keys.
- A `DELETE`, and a write that is no key join, read the deleted rows after the statement or its part.
- A write with a selective condition on its target still runs twice in a group of several nodes, once to decide that it is not distributed.
- A part finds all addresses of a window before it reads the first row. Only different parts overlap those waits.
- Spills and the runs of single files stay in storage until garbage collection.
