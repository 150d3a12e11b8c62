# Unflushed rows on nodes that do not read them

## Problem

Every node that followed a database decoded all inline rows of all its tables and built their key indexes. Under a flood of small
COPY statements in one group, a one-core node of another group [committed nothing for 20 s](admission.md#floods-on-a-4-core-owner).
Once it had recovered, a third of its CPU time still went to applying rows that it never read: 18% to zstd, and 4% to the key index.

## Options

Only the last was built.

1. **Subscribe by table.** It would save the network too, but an entry's hash covers all of its tables, and a snapshot would need a
   way to load a table in the middle of the log.
2. **Keep each commit's message until the table is read.** One row of a quiet table would retain a whole entry of a flood, and a
   dashboard that reads three columns would decode all.
3. **Queue each column's encoded bytes.** A read decodes the queue, and marks the column so that later batches, also those of the
   next chunks, are decoded on the thread that applies them. Only the first query after a minute without one pays.

Every node must seal a chunk after the same commit, and old logs must replay, so the decoded size has to be exact without decoding. It
follows from the strings' lengths. The size of an array column is a sample of all its values, so arrays are always decoded. So are keys,
because the segment tree needs their range. A checkpoint decodes the owner's whole tail, but marks nothing.

## Measurements

500 clients each sent COPY statements of 500 rows to the owner. A one-core `etl` node committed 100 rows a second to another table, open
loop. Storage, the owner, that node and the client each had an 8-core virtual machine. One run each, in windows of 5 s:

| | Decoding everything | Queued columns |
|---|---|---|
| The flood, million rows/s | 1.0 to 1.2 | 1.3 to 1.5 |
| `etl` in the first two windows, on a just-started cluster | No commit and 42 errors; then p99 13.8 s | p99 1.7 and 1.4 s, no error. The cause is not known |
| Its p99 from the third window on | 13.4 s, falling to 5.6 s | 146 to 194 ms |
| Its CPU, cores | 0.62 | 0.39 |

What remained was the wait for puts of 1 MiB, the flood's quota of a batch, on a network of some hundred MB/s. A smaller fixed quota would
cap throughput on S3, so `ByteQuota` shrinks it only while transfers are slow. On later builds, with the encoding below:

| Quota | The flood, million rows/s | `etl` p50, ms | `etl` p99, ms |
|---|---|---|---|
| 1 MiB, two runs | 1.2 to 1.6 | 106 to 134 | 176 to 336 |
| For a transfer of 10 ms, two runs, alternating with those | 1.0 to 1.6 | 48 to 60 | 105 to 150, but 388 in the first window of one run |

The isolation promise is worth up to a quarter of a saturated network's throughput.

## Followers that fall behind

These three changes have tests or simulations, but no measurement.

- The limit of 2,000 versions before a follower loads a checkpoint could be 2 GB of a flood. It is now also 64 MiB.
- A head confirmation first waits for the pushes that are already queued, which it used to read from storage again.
- A node's followed tails share a budget. A follower can neither refuse a commit nor flush, so it can only forget a database.
  Databases in use can therefore exceed the budget; spilling their encoded columns to disk was not built.

## The encoding

The baseline profile's rows in batches of 500, 113 bytes each when decoded. Best of 150 rounds, in two or three runs on a busy machine:

| | Bytes a row | Encode, ns a row | Decode, ns a row |
|---|---|---|---|
| Whole-byte widths, zstd for strings | 31.2 | 165 to 175 | 112 to 119 |
| With reused zstd contexts | 31.2 | 106 to 120 | 61 to 64 |
| And with bit widths and string dictionaries | 21.5 | 149 to 181 | 55 to 67 |

We had expected dictionaries to be cheaper than zstd, but encoding got slower. They stay, because a row is encoded once, and
each of its bytes is sent eight times and written to disk six times.
