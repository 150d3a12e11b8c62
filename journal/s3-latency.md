# The main job on S3

## Problem

A commit is one PUT, so with a 30 to 60 ms round trip it should take 60 to 120 ms. The adapter had been tuned on loopback, where extra round trips cost nothing.

## Round trips that were removed

| Cause | Fix | Gain |
|---|---|---|
| `Expect: 100-continue` above 64 KiB, which most batched entries exceed | Only above 1 MiB | Ingest p99 from 14,746 to 283 ms, p50 from 3,670 to 114 ms |
| `Connection: close` on every conditional write, because MinIO drops the connection after a 412 | Discard only the connection of a refusal | Not measured apart; both runs had it |
| A HEAD before each `If-Match`, which only MinIO needs | Skipped on AWS | Not measured |
| The SDK's pool of 50 connections, of which one log replay takes 32 | 512 | Not measured |

Each run was single, with 25 ms of delay and 30 ms of jitter on MinIO's machine. With two round trips for each entry, the 30 ingest connections could not carry 100 commits a second, so the backlog grew throughout. The gain is larger here than it would be on AWS, where most of the latency is service time and `100 Continue` probably comes sooner. The run without added delay still had the 64 KiB limit.

The limit cannot simply go: the refusal of a large body that was sent without `Expect` arrives as a connection reset, and a fenced owner would not learn that its slot is taken. Refusals of 1,000,000 bytes arrive intact on loopback.

## What remains

- Upserts have a p99 of 344 ms against 174 ms for inserts. The likely cause is that a conflict on a hot key costs another storage write.
- One write is in flight for each database. A second would save up to one write's wait, but an entry could then be durable before its predecessor.
- The step that loads the MERGE source and creates the 39 small databases took 115 s with the delay and 29 s without, and 2,000 logins 43 s against 22 s. These paths were neither profiled nor changed.
