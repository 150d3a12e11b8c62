# Checking every answer of the mixed benchmark

## Problem

The main job's latency counts only if every answer is right. But a dashboard query races with 100 to 1,000 commits a second, may be up to 5 s stale, and may run before or after a MERGE commits, so the client does not know which snapshot it should compare with. The check must also cost little enough to keep up with 20,000 queries a second.

## Options

1. **Bounds:** require each count and sum to lie between its values for the acknowledged and the sent commits. With 5 s of allowed staleness, 200,000 rows are uncertain, so a query on the newest 3,000 rows could return anything. Rejected, except for the counters of hot keys.
2. **Return the snapshot version with each answer.** PostgreSQL has no equivalent, and real dashboards do not ask for it.
3. **Evaluate the query once for each candidate snapshot.** Exact, but it costs the matching rows times the number of candidates, which is exponential in the commits in flight.
4. **A linear fingerprint.** Chosen.

## Design

The fingerprint of an answer is the sum, modulo 2^64, over its rows of a hash of the grouping columns times a weighted sum of the aggregates. Counts and sums are linear, so the same number results from summing over the underlying rows, and each commit adds a fixed amount to it. The MERGE is one more commit, which adds the difference between its new and old rows. One pass over the matching rows yields all those amounts, and finding the snapshot becomes a subset-sum problem.

Real time prunes that problem: given the last-sent commit of a snapshot, only commits that overlapped it are optional. There are at most as many as ingest has connections, and a meet-in-the-middle search over 20 takes about 2,000 steps. The subset that is found also gives the answer's staleness.

Top-N is not linear. Its last row gives a threshold, and the rows at or above the threshold are again a sum. For the top groups, a second pass checks that no omitted group exceeds the threshold.

The client stores no rows, because each is a function of its position; it keeps only each customer's positions. With checking included, it used 0.9 cores for 25,000 rows/s and 1,000 queries/s.

## Wall-clock windows

In the realistic profile, 15 minutes are 36 million rows at the reference load, so a pass over the matching rows is impossible.

- The rows of one customer, one carrier or the whole table that have one of seven delays form a sequence whose times ascend. A window is a range of each sequence, and a lazily built tree of block fingerprints sums it. Blocks also hold the highest sort value, which prunes top-N checks.
- Visiting a carrier's delayed rows one by one took 387 to 459 µs a check at 20x. Their own sequences take 134 to 190 µs.
- The search first allows 20 ms of staleness and tries the prefixes of the acknowledgement order. At 20x, 5 s would be 8,000 candidate commits.
- Each such query also selects `now()`. Searching for the bound as well as the snapshot would multiply the cost.
- Weights follow a Pareto distribution. With uniform ones, hundreds of rows would tie for the top, each in another block.

A program without a server ran the model at about the rate of 20x, from 100 to 343 million rows, on a busy 32-core machine. Generating and indexing rows took 1.0 to 1.2 cores, 40,000 checks a second an estimated 3.2 to 6.5, and the heap reached 4.6 GB. It omitted JDBC and the upserts, but it built blocks from few queries, which overstates the checks. So 8 cores are marginal for that load.

## Higher loads

At 5x the client used 3.1 cores, a quarter of them for checks on the connections' own threads. It had 20 insert connections at any load,
because the search is exponential in the concurrent commits. At 20x, that would have required a mean latency under 12 ms.

| Option for 140 concurrent commits | Verdict |
|---|---|
| Search all subsets | Infeasible, and 2^140 subsets would explain any 64-bit fingerprint |
| Ask the server for each commit's position | Neither server returns it with the acknowledgement |
| **Wait for the acknowledgements, and search near their order** | Chosen. A set is accepted only if it is possible, so the check is as strict. It is incomplete above 30 concurrent commits, where it can report a right answer as wrong |

Checks now run in batches, by shape, and the same thread updates the indexes. Blocks are flat arrays, and expired rows are dropped. Without
a server, a model of 100 million loaded and 240 million inserted rows, with every customer and carrier block, took 3.9 GB. Its indexes took 150 ns
a row, and its reconciliation 18 s on 4 cores of a busy machine.

Single runs on an 8-core virtual machine, with the baseline profile and no scans:

| Client | Load | Cores |
|---|---|---|
| Background checks | 5x | 2.9; checks fell from 26% to 10% |
| Also virtual threads for the dashboards | 5x | 2.9; a third is still sleeping and waking |
| The same with 2 carrier threads | 5x | 2.6. Not kept, because it would limit bursts |
| Also G1 with huge pages; or pollers on virtual threads and default trap limits; or Shenandoah | 5x | 2.5; 2.5; 3.0. Not kept |
| Final, which also skips pgjdbc's parser (INSERT fell from 9% to about 1%) | 5x | 2.85 |
| | 12x of dashboards, 1x of ingest | 3.6 |
| | 10x of ingest, 1x of dashboards | 1.9 |
| Final, confined to 4 cores | 10x | 3.5, at the full rates; dashboard p99 70 ms, ingest 245 ms |
| The same, realistic profile | 5x | 2.7 |
| | 10x | Saturated. 7 answers were not explained, and others were not checked in time |

On 8 cores, the realistic profile at 10x got few answers from its server, and the search took 58% of the client's 6.7 cores. Slow queries have
thousands of candidate commits, so the search now begins near the query's send and response times. That change has not been measured.

The first guess, that the checks were the main cost, was wrong. Waking threads costs less for each request as the cores fill, so CPU grows
slower than the load. A schedule for each connection was not built: a connection already sleeps until its own send time, and there is no queue.

## What went wrong

- **The "ad-hoc" scans were not scans.** The first version repeated two queries, and Wharf answered them from cached partial aggregates in 0.6 ms, so the science group put no load on anything. Each scan now multiplies one column by a new constant, which the client can still check by linearity.
- **A commit with an unknown outcome overlapped all later ones,** so after a failover the search had too many candidates. The client now repeats such an insert until it succeeds or gets 23505.
- **Low-rate loads took up to 35 s to stop,** because an idle connection slept until a send time far in the future.
- **A backlog that did not drain closed the connections,** and the closed loop then "measured" 500,000 failures a second. The later phases are now skipped.

## What it does not check

Which of several tied rows a LIMIT returns; NULL against zero in an empty sum; and that a session's snapshots never go backwards. Text is compared by its 32-bit hash code.
