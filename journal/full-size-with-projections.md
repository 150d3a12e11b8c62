# The main job on a billion rows, with projections and row slots

## The question

On one machine, the reference load passes on 10 million rows at a twentieth of its rate. That machine cannot hold a billion rows with three replicas, so these need separate machines:

1. Do bytes and CPU for an answer stay flat from 10 million to a billion rows, with the runs that a parallel load leaves?
2. Does maintenance index that load and keep up beside the full rate?
3. What limits ingest and the sparse `MERGE`, now that an old row is one small read?

## Method

`bench mixed --data-set day --rows 1000000000`, with 20% updates. 31 AMD EPYC virtual machines: 20 storage nodes of 2 cores, and 8 cores for each of `ingest` 2, `etl` 2,
`dashboards` 3, `science`, `dev`, `maintenance` and the client. Heaps had 16 GB. Both caches together had 4 GB, an 18th of the stored data. A round trip took 2 ms, through tunnels that use
the machines' cores, and processors differ between machines. Steal was up to 16%. Limits use a link's 575 MB/s, as [before](full-size-before-projections.md).

## The first run

It started 12 s after the load, before maintenance had merged the load's runs. **The dashboards collapsed.** None of 63,534 answers was wrong, and the table reconciled exactly.

| Phase | Took | Limit | Half, 90%, last | Up to 90% | Why the last were last |
|---|---|---|---|---|---|
| Load with two projections and a B-tree, 10 machines | 144 s | 38 s: 216 GB of replicas over 10 links | 117, 132, 144 s | 56% user, 21% kernel, 4% steal, 19% idle | The last machine also ran the maintenance |
| Merging 267 runs of projections and 1,037 of the B-tree | Unfinished after 6.5 minutes: 132 and 722 | 3 minutes on one link: one pass over 35 GB, three replicas | One machine | 42% user, 20% kernel, 12% steal, 24% idle | Many narrow merges; one thread for the B-tree |
| `MERGE` of 500,000 rows, 2 machines | 16 s and about 4.5 GB; before, 54 s and 26 GB | 3.5 s | Not recorded | 32% user, 16% kernel, 14% steal, 38% idle | |

| Request | Median | p99 | Fetched | The machines |
|---|---|---|---|---|
| Ingest commit | 15 ms | 131 ms; before, 553 ms | 2.3 KB for an upserted row | 85% idle. Upserts had a median of 63 to 89 ms, and inserts of 11 to 15 ms |
| Dashboard query | 30 to 82 s | 66 s from the `MERGE` on; 250 queries/s were answered | 160 KB for a customer, 45 to 490 KB for the company, 3.7 MB by tracking code, 1.7 GB for the top customers | Half idle |

- 669 of one node's 674 sessions waited for one lock, behind the sorting of the unflushed changes of their snapshots. That sorting was 57% of the node's CPU time. Queued queries have
  older snapshots, whose runs were built again, so the backlog fed itself. A run at a twentieth of the rate had shown nothing of this.
- No query was refused, because projections passed no admission.
- The bytes of an answer followed the number of runs: 5 KB for a customer on a merged table of 10 million rows, and 160 KB with 120 runs.

## The second run

The question: with those three causes addressed, does the reference load hold, and what limits it next? It has a second maintenance node and 22 storage nodes, and began 277 s after the load.

**It holds with 20% updates.** Steal was 1 to 9% on the serving nodes.

| | 20% updates | 80% updates | Target |
|---|---|---|---|
| Dashboards from the start of the MERGE: p99, ms | 36 | 29 | 50 |
| Ingest from the start of the MERGE: p99, ms | **137** | **3,883** | 50 |
| MERGE of 500,000 rows, s | **8.1** | **40001** | 8 |
| 2,000 busy dashboards on 24 cores: p99, ms; queries/s | **823**; 9,300 | **309**; 13,400 | 200 |
| Fetched for an answer, without heavy queries, KB | 39 | Not totalled | 100 |
| Fetched for an upserted old row, KB | 3.3 | 3.2 | 8 |
| Top 10 of all customers: median, ms; fetched, MB | 823; 52 | 406; 31 | |
| Stored bytes a row, with a B-tree and two projections | 75 | 75 | 80 |

| Phase | Took | Limit | Half, 90%, last | The machines | Why the last were last |
|---|---|---|---|---|---|
| Load, 11 machines | 180 s | 35 s over 11 links | 135, 170, 180 s | 54% user, 17% kernel, 5% steal, 24% idle | Two also merged runs, and one had 23% steal |
| Merging the load's runs, 2 machines | The projections ended with 6 and 21 objects. The B-tree had 67 runs after 277 s, and 72 objects after the run | 100 s on two links | Not recorded | 58% user, 19% kernel, 5% steal, 17% idle | One machine merged the B-tree during the whole run, and the other was idle |
| `MERGE`, 2 machines | 8.1 s, 2.2 GB received | 3.5 s | Not recorded | 45% user, 11% kernel, 43% idle | |

- A search by tracking code fetched 199 KB, half of all dashboard bytes, because it reads a page of each of the 67 runs. The other answers averaged 22 KB.
- Inserts have a p99 of 19 to 32 ms, and upserts of 163 to 199 ms, on nodes that are 80% idle. So an upsert waits, for serial reads or behind other upserts. Waits of virtual threads were not recorded.
- The `MERGE` coordinator's threads waited 12 s for row slots, 8 s for key slots and 6 s for masks, one kind after the other. Overlapping them is the next step.
- With all dashboards busy, 5,617 of 93,454 queries were misses. In the second load, whose nodes were warmer, there was none.

### With 80% updates

The same cluster, from a clone of the loaded table. No answer was wrong, and dashboards were unaffected. **Ingest missed its bound, and the `MERGE` ended with 40001** after 129 s.

- Ingest kept its rate, but single upserts took up to 36 s, also before the `MERGE`. The p99 of 10 s ranged from 0.3 to 36 s, while inserts stayed under 190 ms.
- The two ingest nodes were 49% and 75% idle, and the second received a tenth of the bytes of the first. The suspected cause is that two nodes' batches of upserts conflict on the hot keys, and that one node keeps losing. It was not confirmed by a profile.
  The code allows it: `WriteCombiner` runs a losing batch again whole and adds the waiting requests to it, so the batch soon outlasts the reservation of 50 ms, while the winner's batches stay small.
- The `MERGE` wrote its rows in 3 to 4 s, and then spent 48 s in catch-ups that did not converge. The client repeated it once, with the same end.

**A limit on the batch showed no gain, and was not kept.** After three conflicts of one batch, batches took no further request once their run had lasted 10 ms.
The test had two ingest nodes on 16 busy cores of one machine, caches of 15 MB, and `--data-set day --rows 20000000 --multiple 1.5 --update-percent 80 --query-factor 0.005`.
In one run each, the upserts' p99 was 970 ms without the limit and 1,400 ms with it. The waits of tens of seconds did not occur there, so the cause is still open. With cached rows at 1x, the p99 was under 100 ms.

Both causes were [later confirmed and removed](contended-writes.md).
