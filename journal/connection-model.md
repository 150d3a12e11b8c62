# Connection model

## Problem

A dashboard node holds 2,000 or more connections and answers 2,000 to 40,000 small queries a second. Such a query can take
less CPU than the two system calls and the thread wake-up around it. The same node streams COPY input and large results, and
may own a database, whose commit loop and lease renewal must run on time while every client is busy.

## Options

1. **An event loop (Netty), with workers for queries.** Not built. A statement blocks on storage, on the owner or on DuckDB,
   so each request would cross to a worker and back. COPY and portals would need explicit backpressure.
2. **A platform thread for each connection.**
3. **A virtual thread for each connection**, with the JDK's default pollers, which are virtual threads themselves.
4. The same with platform threads as pollers (`-Djdk.pollerMode=1`).

Options 2 to 4 share all code but the line that creates the executor, so I measured them. The server had 4 cores and a stub
session that returns one row. pgbench held 2,000 connections with a prepared statement. The figures are the server's user and
system CPU time for each request, over 5 s. The host was a 32-vCPU AMD EPYC virtual machine that other work overloaded (load
average 50 to 100), so only the order is reliable, and I recorded no latencies.

| Option | CPU at 10,000 requests/s, two runs | CPU in a closed loop, one run | Resident memory at 10,000 requests/s |
|---|---|---|---|
| 2. Platform threads | 59 and 58 µs | 29 µs | 490 and 530 MB |
| 3. Virtual threads | 88 and 87 µs | 21 µs | 270 and 250 MB |
| 4. Virtual threads, platform pollers | 80 and 75 µs | 26 µs | 260 and 230 MB |

I had guessed about 10 µs, and that virtual threads would win at every rate. They lose at a moderate rate. The likely cause,
which I did not profile, is that an idle node wakes a poller and then a carrier for each request, where a platform thread needs
one wake-up. Under saturation the carriers never sleep, and the order reverses.

## Decision

Option 3. CPU is scarce only near saturation, where it is the cheapest. It also bounds the runnable threads by the core
count, so 2,000 busy clients cannot crowd out the commit loop in the kernel's run queue. It took under 14 KB of heap for each
connection, not counting a real session.

[Admission](admission.md) later replaced the JDK's scheduler, and with it moved to option 4.

What follows from it:

- Virtual threads are not preempted. A fast client never makes a bulk transfer block, so the transfer yields after each buffer.
- A timed read would arm a timer for each request. Instead each connection publishes a deadline while it logs in or writes, and
  one thread checks all deadlines twice a second.
- Buffers start at 1 KB and 512 bytes, and grow only as bytes arrive. A response is one write.
- The handler looks at the message after an Execute. If it is a Sync, the engine knows that the statement is the whole
  transaction, and can run it again after a conflict. If the Sync has not arrived yet, only that retry is lost.

## Carriers poll the sockets

With option 4, a request cost a failed read, an `epoll_ctl`, and the wake-ups of the poller and of a carrier. Each socket is now
registered once, edge-triggered, in an epoll instance in which the idle carriers wait. A `Selector` would not do, since only one
thread can wait in it. After a short read, a session parks until the next event. It then reads from an ordinary blocking socket, so TLS
and a spurious event need no further code. Busy carriers poll every 0.5 ms, so that admission still sees the queue.

| 8-core virtual machine, one run each | Before | After |
|---|---|---|
| Key lookups a second, 8 connections on loopback, 3 cores | 33,257 | 66,570 |
| CPU time of the node for each, µs | 54 | 40 |
| The same in `BEGIN` and `COMMIT`, a second | 14,255 | 28,027 |

Together with the [executor's changes](dashboard-queries.md), the dashboards' median at 1x fell from 3.3 to 2.0 ms between machines, and
the p99 of six bursts from 102 to 73 ms.

With 2,000 busy clients beside 250,000 rows/s, an 8-core node answered 29,233 queries a second and left a fifth of its cores idle:
carriers parked on the lock of the `PriorityBlockingQueue`. They now spin for up to 50 µs first, and it answered 42,075. Those are
single runs, and the second build also had some unrelated changes.

## COPY

The decoder finds the fields of a row in one pass, removes quotes in place, and parses the usual spellings of integers, numerics,
doubles, dates and timestamps from bytes into vectors without allocating. Any other spelling goes to the general parser, and a
seeded test checks that the two agree on mutated input. One thread on the same host, for rows of 71 bytes (bigint, integer,
timestamptz, text, numeric, double), three runs:

| Format | Decoded, million rows/s of CPU time |
|---|---|
| Text | 2.8, 3.0, 3.1 |
| CSV | 3.1, 3.2, 3.5 |
| Binary | 6.1, 3.8, 3.0 |

Text and uuid columns have such paths too. Real, time, char, json, interval and unconstrained numeric columns take the general parser.

## Starting nine JVMs on a small machine

- ZGC commits its initial heap, by default 1/64 of the machine's memory, before `main` runs. That took 1.9 s alone and about
  5 s with six nodes doing it at once. With `-Xms256m` it takes 0.35 s. The cost moves to the first use of each page, so a
  latency benchmark should warm up, or set `-Xms` and `-XX:+AlwaysPreTouch` in `java_options`.
- In the demo on 2 cores, C2 compiler threads took 81 of the nodes' 256 CPU seconds. With `-XX:TieredStopAtLevel=1` the nodes
  took 178 s in all (one run each, on the overloaded host). So the demo on a small machine, and the cluster tests, use C1
  alone. `cluster start` keeps C2, since a long-running node repays it.
- A node loads about 6,000 classes, for about 3 s of CPU. A class data archive should shorten that, but needs a training run in
  the build, and is not done.
