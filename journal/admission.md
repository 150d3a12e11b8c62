# Admission by queue delay

## Problem

At six times the reference load, a small node made requests wait for 24 to 58 s and refused none. The general executor and bulk
writes had queues with their own rules, but most requests wait only for a core. That queue was inside the JDK's scheduler and the
kernel's list of ready sockets, where nothing measured it. Slow local queries shared it with fast ones.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

1. **A permit for each running request.** A request holds it while it waits for storage or the owner, so no count is right for both
   lookups and commits, and a storage stall would block reads.
2. **Probe the JDK's scheduler for its delay.** Its pollers are virtual threads that read a batch of sockets at a time, so most of the
   backlog stays in the kernel. It also cannot put a commit's response ahead of new requests.
3. **Refuse a query when it becomes slow.** Each refusal would cost 10 ms, which halves the goodput of 30 ms queries at twice the capacity.
4. **Our own scheduler for the sessions' virtual threads.** It knows each request's wait and run time. It needs a constructor that
   JDK 25 does not export, so a new JDK can break it, at the first connection.

## Design

`OverloadDetector` has the one rule, and each queue feeds it a delay: measured for new requests, and estimated for the others. The
limits are in [the manual](../docs/reference/overload.md).

- **Two thresholds.** Through 2,000 connections, an open loop above capacity looks like 2,000 always-busy clients. Only the delay
  can decide. Overload starts at 200 ms, where the clients miss anyway, and then admits 100 ms.
- **A minimum length.** A pool of 50 connections with 100 ms queries has a long delay for ever, but it is not growing.
- **`BEGIN` is never refused.** A driver may send the next statement without waiting for the result, and that would then commit
  alone. The verdict is kept for the block's first statement that reads or writes. `OverloadTest` checks this with pgjdbc.
- **Slowness is predicted** from a moving average, keyed by the text without its literals. A refusal then costs no execution.
- **Pacing.** Delaying every repeated refusal would occupy the connections of a client that does not retry, and its backlog would
  grow. So two cheap refusals for each admitted statement are sent at once.

## Measurements

A node had 2 cores of an 8-core virtual machine. The pgjdbc client had 3 others, ran open loop, and did not retry. Each figure is one
run, and covers 5 s. The machine was noisy: one build's key lookups peaked at 75,000/s in one run and 44,000/s in another.

| Load | Before | After |
|---|---|---|
| 500 lookups/s beside 20 scans/s of 100 ms each: lookup p99 | 131 ms | 18 ms |
| The same beside twice the capacity of scans, after 20 s: lookups | 22/s, p99 13.5 s | 500/s, p99 21 ms |
| Those scans | 15/s of 23, p99 16 s, none refused | 18/s of 19, p99 602 ms, 20/s refused |
| 4,500 queries/s on 2,000 connections, after a capacity of 2,250/s was measured | Not run | 3,070/s, p99 107 ms, 1,440/s refused |
| 2,000 always-busy clients of that query, which ignore the hint | Not run | 2,500/s, p99 141 ms, 7,400/s refused |
| 2,000 always-busy clients of a cheaper query | 27,000/s, p99 104 ms | 34,000/s, p99 83 ms, none refused |
| 50 always-busy clients of key lookups, two runs | 75,000 and 44,000/s | 58,000 and 47,000/s |

The capacity of 2,250/s was measured while the code was still being compiled, so that row overstates the share of goodput. The
requests of the first 2 s of an overload are all admitted, and waited for up to 2 s; scans for up to 7 s.

The pollers are now platform threads, which saves a hand-off to our carriers. They took 12% of the CPU for key lookups at saturation,
and admission itself 1.7%.

With `statement_timeout = 300`, a list of 50,000 pairs ran for 3.1 s and 200,000 rows of `VALUES` for 5.8 s. With cancellation points
in the lexer, the binder and the traversal of expressions, they ended after 0.5 and 0.3 s, on a busy 32-core machine.

## Floods on a 4-core owner

Storage had 2 other cores. An `etl` node shared 1 with its clients, and committed 100 rows a second through the owner. As a control, it
also committed to a database of its own. The figures are the range of p99 over 5 s windows, in ms.

| Flood | Through the owner | Control |
|---|---|---|
| 20 large COPY statements, first 25 s | 41 to 426 | 22 to 63 |
| The same with a 4 GB heap and `-XX:+AlwaysPreTouch` | 41 to 75 | 15 to 43 |
| 500 clients that insert single rows | 160 to 169 | 163 to 186 |
| 500 clients that COPY 500 rows each, two runs | No commit for 20 s | 219 to 1,065 |

We had guessed that decoding and encoding took the cores from the commit path. Instead, the owner needed up to 351 ms to reach a
safepoint while its heap first grew, and 51 ms with a touched heap. Lowering the priority of the bulk threads later in that run
gave 21 to 31 ms, but the heap had grown by then. It was not adopted, because flushes use the same threads.

The last flood broke the isolation promise. It commits up to 900,000 rows a second, and the rest is refused. The `etl` node gets
"storage gave no answer within 5000 ms". It could not apply the log at that rate on one core; see [lazy-tails.md](lazy-tails.md).

## Point writes

A transaction used to leave its table's `WriteCombiner` after 1 s and run alone, where it conflicts with all others. It now leaves
only after 1 s without a commit. The queue's delay is estimated from its rows and the last batch's time for each row. The age of
its first request would admit every client that arrives within the target.

In one run of 25 s, 400 always-busy clients upserted 500 hot keys each. They committed 400 statements/s, against 540 from 16
clients, and got 18,098 refusals. The median was 142 ms, and p99 1.1 s over the whole run, whose first 2 s refuse nothing. Goodput misses
90%. A refused statement has already been received and decoded, and the client shared the node's 8 cores.

## A shorter onset

Waiting for 2 s told a burst from an overload, but the backlog of those 2 s then took as long again, and the first refusals waited behind it.

- **A queue that gets shorter is no overload.** That tells a burst apart, so the queues for a core wait only 0.5 s. The others keep 2 s, because a stall of storage lengthens them too.
  So do all after a pause of the process, whose backlog may wait unseen in the clients' pools.
- **Refusal on arrival** while the first backlog is served. Refusing that backlog itself was rejected by reasoning: it may be a burst that drains slowly.
- **A brief decrease of the delay is subtracted.** It used to restart the onset. With only the first two changes, COPY was still first refused in the fifth second.

A node with C1 alone had one core of a busy machine. 600 pgjdbc connections sent twice its measured capacity for 8 s, open loop, without retries. A request without a free connection was dropped.

| | Before, one run | After |
|---|---|---|
| Queries of 3 ms: the second of the first refusal | 5th | 1st |
| Median time of those refusals, ms | 1,026 | 2 |
| Worst p99 of a second's admitted queries, ms | 2,427 | 973 |
| From which second that p99 is under 120 ms | 6th | 3rd |
| Goodput from then, as a share of the capacity | 78% | 98% |
| COPY of 200 rows: the second of the first refusal | 5th | 2nd, 4th, 3rd |
| Its goodput after that second | 83% | 78%, 145%, 92% |

The queries ran once, and COPY three times. The shares are mostly noise: the capacity of COPY varied from 1,187 to 2,131 a second. Its pool bounds its delay near the threshold
of 200 ms, and its p99 reached 300 ms in single seconds of the overload. In all four runs, a burst of 600 requests and a pause of 1 s at half of the capacity caused no refusal.

## Cheap statements first

2,000 pgjdbc connections sent an open loop without retries to a node with 3 cores before, and 2 after, on a busy machine. These are single runs, at different rates.

| Load | Before | After | Change |
|---|---|---|---|
| 500 lookups/s beside an overload of 4 ms queries | 90% of the lookups refused; each refusal took 100 ms | None refused from the fifth second, p99 6 ms. The queries: 420 to 460/s, p99 117 to 143 ms, refused in 6 ms | During an overload, statements of 1 to 10 ms get their own queue, which refuses by an estimate |
| Three times the capacity of 50 ms queries | First refusal after 5 s; waits of 11 s | Within 2 s; p99 2.5 s, then 320 ms | The slow queue began its warm-up at its first overload. It now begins with the node's load |
| 4,500 INSERTs/s of 500 rows | 750 to 2,500/s, median 270 to 1,350 ms | 3,200 to 3,500/s, median 150 to 270 ms after the onset | `CommitAdmission` refuses before decoding |
| 6,000 COPYs/s of 500 rows | 1,900 to 3,600/s, median 520 to 830 ms | 1,000 to 2,000/s, median 120 to 890 ms | The same. Goodput misses 90% and may have fallen; the cause was not found |

With a threshold of 1 ms for both the medium queue and the recording of run times, a quarter of the lookups were still refused: outliers raise an average to the
threshold, and shorter runs never lower it. Bursts of 2,000 lookups, 4 ms queries and COPYs had no refusal.

A saturated owner can still answer 57P03, when a commit and its abort both time out.

## Not done

- The wait for a core before a request is read does not count towards `statement_timeout`, and parsing, binding and execution
  each get the whole timeout.

The first rule for refusals on arrival counted all waiting continuations, the refused requests among them. Those pass the queue and so never lower the last delay:
after the backlog had drained, a few hundred closing connections still caused the refusal of a lone query. It now counts only new requests in the queue.
