# Upserts of hot keys from several nodes

## The problem

With 80% updates from two ingest nodes on [a billion rows](full-size-with-projections.md#with-80-updates), single upserts waited for 36 s, and a `MERGE`
ended with 40001. Almost any two upserts share a hot key, so the nodes must take turns.

A local cluster with 5 ms added to each round trip and a log line for each round confirmed the cause. A batch lost up to 7 rounds, grew with each,
and then ran for 100 to 900 ms under a reservation of 50 ms. A part of that was storage reads, for the old values that projections subtract.
The owner kept no order among the writers that asked for a reservation, and its cooldown applied to all of them.

## Options

| Option | Verdict |
|---|---|
| Limit the size of a batch | No gain. The loser still has no right to a turn |
| Run only the conflicting rows again | A shorter round, but the node nearer to the owner still wins each one |
| Forward contended statements to one node of the group | Not built. It needs the sessions' settings, privileges and plans there. See [what remains](#what-remains) |
| **A queue of reservations at the owner, taken before the batch runs** | Chosen. The owner still only orders |

## The design

- `ReservationQueue` grants one reservation of a table at a time: in order of arrival within a group, and to the groups in turn. The holder's commit bypasses the
  request queue, and the commits that it has held are decided before the next grant. So a writer waits for at most one turn of each earlier writer, for any number of nodes.
- The timeout doubles with each reservation that the writer has lost: from 50 to 150 ms, or from 200 to 800 ms for point writes that delay only their own group.
  A batch takes no further statement after 40 ms.
- A cooldown protects other groups. A bulk write pays four times its reservation, as before. Point writes pay four times the delay of another group above 10 ms, so a group alone pays nothing.
- A reservation costs a round trip, which pays if over a sixth of the unreserved batches conflict. `ConflictHistory` multiplies the number of reserved batches
  by 4 after a conflict and by 0.75 after a success. It replaces `ConflictBackoff`, whose waits only made progress probable.
- Sessions read their rows before they queue, as [before](point-writes.md). Under the reservation, only rows that another node has just written are read again, and those are in memory.

The first version ordered the groups by moving a group's waiters to the end after each grant. The seeded model in `ReservationQueueTest` showed that this starves a writer of two tables.

## Catch-up rounds

| What grew with the changes of others | Change |
|---|---|
| A round read the key of every row that others had removed, from its slot in storage | `KeyChanges` reads only the rows that the transaction wrote. That suffices unless the statement skips matched rows |
| Each changed file cost 64 µs, to intersect and rebase masks. Ingest changes 18,000 old rows a second, most in different files, so each round of 100 ms caused another | Files without unchecked rows or changed layers are skipped, and a `SparseBitmap` is compared by the stamps of its groups |

## Measurements

4.3 billion rows on 72 storage nodes, 80% updates at 50,000 rows/s from two nodes. One run, with the reservations and the first change of the rounds:

| | Before, on a billion rows | After |
|---|---|---|
| Upserts | p99 of 0.3 to 36 s | Median 110 ms, p99 490 to 560 ms |
| `MERGE` of 500,000 rows | 40001 | 33.6 s, of which 7 s wrote its rows; 106 rounds |

The [phases](../docs/operations/monitoring.md#monitoring) of that run give the limit. An upsert takes about 9.5 ms under the reservation: 4.4 to run, 2.3 to encode, and the rest to send, validate and apply.
At 76 a second, that is 72% of the time. A turn adds 11.5 ms for the log and the round trips, so a cycle of two nodes takes 2 × 11.5 / (1 − 0.72) = 82 ms.
Before it queues, an upsert reads for 30 ms, in three levels of 10 ms.

Later changes were measured in one process, on 3,912 files with a projection, with upserts of 500 keys of which 225 are old:

| Change | Before | After |
|---|---|---|
| `ScatteredRows` reads old rows without registering their files in the column cache; a lighter `RemovedRowCache`: CPU of the read, ms | 10.1 | 7.2 |
| `SegmentTree` adjusts a copied node's totals instead of summing them, with other changes of the tree: run; encode, ms | 2.3; 1.9 | 2.0; 1.35 |
| The second change of the rounds: a `MERGE` of 200,000 rows under upserts, s; rounds | 1.24 to 1.86; 5 to 11 | 0.98 to 1.16; 3 to 5 |

Not measured by themselves: [hedged page reads](page-reads.md), the search of the key's runs beside the key slots, and the reads of a block's first upsert during the confirmation of the head.

## What remains

- **The p99 of 50 ms is missed.** One combiner for the group would save the turns, for a cycle of 20 to 25 ms by the model above, but the reads keep the p99 near 100 ms.
  Both the serial work for old rows, which rarely conflict, and the levels of reads must shrink. Committing hot and old rows by separate paths is untried.
- A batch whose reserved part always exceeds the longest timeout commits only once no other writer changes its rows.
- A conditional `MERGE` or `DO NOTHING` still reads a slot for each row that others have removed.
- A JDBC batch in a block reads its first rows twice.
- Before `finalize-upgrade`, a batch reserves only after it has lost, like a bulk write.
