# What a commit costs the storage nodes

## Problem

A profile of the reference load showed 3.3 µs of CPU for a row on each storage node, 6.3 bytes written for each byte ingested, and writes to the witness while all replicas were up. We guessed that RocksDB's copies of each log entry were the cause, and that an append-only file would remove them.

## Method

One ingest node, a maintenance node, three storage nodes and a witness shared 4 cores and one virtual disk. The load was 100 `COPY` statements of 500 rows and 39 single-row inserts a second, with a retention of 20 s so that trimming was included. Other work kept the machine's load average between 20 and 100, so counts and CPU times are usable, and latencies only where variants alternated within one run.

## Where the cost is

The guess was wrong. A row is 135 bytes of text, but about 26 in the log, so an entry has 13 KB and nearly all CPU is spent for each request.

| For a row, on one replica | µs | Bytes written |
|---|---|---|
| The writing thread, with RocksDB's log and the mirror | 2.8 | 32 |
| Reads | 1.1 | |
| The network threads | 1.0 | |
| Blobs: data files, indexes, checkpoints | 0.14 | 87 |
| RocksDB's flushes | 0.07 | 26 |

The disk received 181 bytes for a row: 7 times the log's bytes, and 1.3 times the client's. There were 734 requests a second for 139 commits, because each entry was later deleted by two more, and each `COPY` read the next slot and the root.

| One put, from the commit loop and back | Count |
|---|---|
| Round trips, syncs in sequence | 1 and 1. With an attestation, 2 and 2 |
| Thread hand-offs | 4: to the node's network thread, its writing thread, the owner's network thread and the loop |
| Copies of the entry in user space | 3 on the owner for the first replica, about 7 on each node. Each takes a few µs |
| CPU of the writing thread | 170 µs to apply, 140 for the mirror, 270 for the synced write |

The limit is a synced overwrite, 0.45 ms on this disk, plus a loopback round trip. The put took 2.3 ms.

## Changes

| Change | Gain by itself |
|---|---|
| Trimming deletes 32 entries with one prepare and one accept | 734 to 428 requests a second, 5.0 to 4.3 µs and 181 to 164 bytes for a row, in one run each |
| A purge removes 32 tombstones in a request instead of 128, because commits now wait longer for a busy replica | Not timed |
| On the owner's node, a head confirmation between commits reads no root | One round trip of two. Not timed |
| The wait for the third replica grows with the quorum's time | Attestations for 16% of the puts became 2% |
| Blobs are written in slices between log writes | See below |

With all of them, and with a `COPY` that needs no head confirmation on the owner's node, one run had 220 requests a second, and 3.7 µs and 159 bytes for a row. The witness went from 0.9 to 0.3 µs. The writing thread still takes 2.5 µs, or 0.9 ms for each commit and its later deletion: a third in RocksDB, a third in the kernel, and a fifth in Java.

**Attestations.** One run switched the wait every 0.5 s, beside occasional uploads. About 1,450 puts for each row:

| Wait, with q the quorum's time | Attested | p50 ms | p99 ms |
|---|---|---|---|
| 1 ms | 230 | 2.3 | 7.8 |
| 1 ms + q | 76 | 2.3 | 8.0 |
| 1 ms + 2q | 60 | 2.4 | 7.7 |
| **1 ms + 4q** | 26 | 2.3 | 8.0 |

A replica that has missed this wait gets 1 ms until it replies again, so a paused node costs no more than before.

**Uploads.** Without Wharf, a synced overwrite of 14 KB had a p99 of 2.8 ms alone, 9.9 ms beside six writers that synced each MiB, and 5.1 ms if they synced each 256 KiB. `O_DIRECT` for the six gave 13.5 ms. Two runs then switched variants every 0.5 s, with puts of 16 KiB beside continuous uploads of 16 MiB:

| Variant | Put p50 ms | Put p99 ms | Upload ms |
|---|---|---|---|
| Two chunks of 1 MiB in flight | 4.1; 4.2 | 13.4; 12.5 | 60; 61 |
| One chunk | 4.0; 3.7 | 23.4; 11.3 | 70; 68 |
| One slice of 256 KiB | 3.2; 3.2 | 12.1; 10.2 | 118; 110 |
| **And none starts during a log write** | 2.9; 3.0 | 8.5; 9.4 | 133; 129 |
| The same with 128 KiB | 2.6; 2.9 | 7.7; 8.4 | 213; 176 |

Slices halve the throughput, and would cost more on a disk with slow syncs. So they apply for at most half of the time, and sustained uploads keep at least half of their rate on any disk.

## Not built

- **An append-only file for log entries.** It would save RocksDB's flushes, which are 1% of the CPU and 14% of the bytes. To keep one sync it must also be the write-ahead log of the keys, and so needs its own salvage, erasure and reclamation, beside the present ones for clusters that may roll back.
- **A vector memtable for the mirror** saved 27 µs of a put's 580, and a Bloom filter on the records' memtable 9.
