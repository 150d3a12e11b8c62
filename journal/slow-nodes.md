# Moving work off a slow machine

## Problem

A node that was slow, but missed no timeout, kept its leases and sessions. The less CPU an owner got, the safer its lease was, because the
failure detector extends its timeouts by the node's own scheduling delay. A slow maintenance node made the owner refuse ingest after 65 s.

## Options

| Signal | Verdict |
|---|---|
| Commit or query latency, compared between nodes | On paper only. An owner and an idle standby do different work, and an overloaded node looks the same. Its work would move, overload the peer and move back |
| The lateness of a timer | It sees pauses. Beside busy loops it was never 40 ms late, because Linux favors a thread that mostly sleeps |
| The threads' time in the run queue | It sees busy loops, but the node's own load too, and nothing once the work has moved |
| **Pauses, or run-queue time while other programs use the node's cores** | Chosen. The share of other programs separates a slow machine from an overload, and stays visible without work |

The node judges itself, and publishes one of three conditions in its heartbeat. It withdraws only while a peer's heartbeat says that
the peer can serve, so no agreement is needed to keep a group's last node. It reuses the handover and the drain of a planned restart.

A node stays slow during its recovery time, and at first could also withdraw in it. After both nodes of a group had been paused for 3 s, the one that recovered later
ended all its sessions on an idle machine, 4.4 and 10.7 s after the last pause. A node now withdraws only within a second of a contended sample.

## Measurements

Two ingest nodes, 100 commits a second of 500 rows, open loop, from 32 connections with both addresses. Each fault lasted 15 s. The table has the seconds of the fault
in which a commit took over 200 ms, and the slowest commit of the last 5 s. Three alternating runs; the host was busy in the first two of the old code and the first of the new.

| Fault of the owner | Before | After |
|---|---|---|
| One core, beside 10 busy loops | 4, 6 and 5 s; 396, 142 and 105 ms | 4, 0 and 2 s; 61, 19 and 19 ms |
| Paused for 300 of each 400 ms | All of it; 567, 322 and 321 ms | 4, 3 and 4 s; 66, 15 and 10 ms |

Each run had exactly the acknowledged rows. The lease moved once for each fault, and the node returned 5 s after its end.

## What remains

- Beside 10 busy loops, the node's many threads still took half of the core, and the threshold is 40% for other programs. A busier node is judged overloaded instead.
  A lower threshold would count the kernel's network processing as another program.
- A slow disk or network is not judged here. The write probe covers an owner's.
- The handover of maintenance, and the copy of a straggling task after 3 s instead of 15, are not measured.
