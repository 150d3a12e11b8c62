# Exchanges

## Problem

A query was split at one scan, in three shapes, and its partial results had to fit in a 16th of the coordinator's heap. A join of
two large tables, a window, or an aggregate with millions of groups ran on one node. Reads and writes each had a scheduler.

## Options

Only the chosen ones were built, so these are arguments and not measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Stored or pipelined stages | Stored. A task is an ordinary query of the general executor, holds one admission permit, and can run twice | Pipelined stages must all be admitted together, and one lost node fails them all |
| Where rows wait | On the node that computed them | In the store they would survive that node, but load what all groups share, with three copies |
| When to plan | While running. The fragmenter asks for the real size of an exchange before it chooses between a broadcast and partitioning | Files have no distinct-value counts, so an estimate after a filter would be a guess |
| How a plan names an exchange | As an `InputRelation` that the general executor reads by pages | A new kind of `Plan` would need a case in each rewrite, although none moves work across it |
| Evaluation order | A data exception in a stage restarts the query on one node, which decides whether it is real | Deferring fallible columns across exchanges would repeat `ExpressionPlacement` |
| Sorts | One task, after a top-N in each task | Ranges need a sample and two more passes, and the rows still leave through one connection |
| Writes | They share the scheduler, and keep their key ranges | Hash partitions would lose the clustering of the target's files, and the key join |

A task that chooses among ties can choose other rows when it runs again. Its finished readers are then discarded too.

## Cost

A row costs much more in an exchange than in DuckDB. These are CPU times in seconds of three nodes that shared four cores of a busy
machine, before their JIT compilers had finished. The tables had 8 and 2 million rows.

| Query | One node | Three nodes |
|---|---|---|
| Sum in 2 million groups | 1.9 | 7.2, 8.0 |
| `count(DISTINCT)` | 0.7 | 3.5, 3.6 |
| Join with both inputs partitioned | 1.6 | 3.7, 3.8 |

The profile was flat: no Java method had over 2%. So the fragmenter avoids exchanges where it can. Each task reads a small table from
its files, a filter that leaves many rows is streamed by one node, and so are the rows of aggregates with small states but no partial form.

## Eight nodes

Eight nodes with 2 cores each shared a quiet machine of 32 cores. The tables had 48 and 12 million rows. Each cell has the milliseconds of three alternating runs on restarted
nodes: of a query's second execution, and for exchanges also of its fourth. All answers were equal.

| Query | One node | Eight, e493ee98 | Eight, exchanges | Fourth execution |
|---|---|---|---|---|
| Sum in 7 groups | 690, 646, 567 | 271, 409, 363 | 555, 501, 549 | 445, 500, 367 |
| Join to a small table | 1,245, 898, 1,171 | 450, 363, 377 | 502, 592, 534 | 615, 668, 450 |
| Sum in 12 million groups | 8,257, 6,974, 7,161 | 8,284, 7,457, 6,615 | 4,635, 4,591, 4,469 | 4,041, 3,649, 3,422 |
| `count(DISTINCT)` | 6,611, 5,049, 5,132 | 5,244, 5,211, 5,072 | 2,666, 2,279, 2,203 | 2,536, 2,314, 2,115 |
| Join of both, filtered | 1,496, 1,235, 1,295 | 583, 650, 413 | 805, 705, 503 | 706, 501, 521 |
| Join of both | 5,197, 4,808, 4,355 | 1,530, 1,276, 1,368 | 1,742, 1,381, 1,336 | 1,383, 1,206, 1,169 |
| Window | 1,537, 1,443, 1,286 | 1,518, 1,254, 1,135 | 697, 597, 526 | 699, 583, 516 |

Exchanges halve the time of the queries that ran on one node, but eight nodes are only 1.3 to 4 times as fast as one, against a goal of 6. The first two queries are **slower**
than before, by about 40%. We suspect the fixed cost of four tasks for each node instead of one, in cold JVMs; that is not measured. Killing a worker
halfway made the join take 1.9, 1.6 and 1.6 times as long, against a goal of 1.5.

## What went wrong

- Tasks of under 2 million rows ran in the light lane: on one thread, at normal priority, and with a restart after 1 s.
- The fragmenter first built one filter for each join. `BarrierLowering` put a projection between them, which fixed DuckDB's join order, and
  TPC-DS Q72 took 56 s of CPU time instead of 1 to 3. We first blamed the [key ranges](ad-hoc-queries.md) that were added at the same time.
- With one task for every few rows, the differential scripts took 466 s. A small stage now has one task for each node.

## Checks

With `distributed_scan_rows = 1` on three nodes, 34 differential scripts and three grammars differed from PostgreSQL once, in the last digits of `regr_slope` and `corr`.
`DistributedDifferentialTest` runs a subset by default, and `-Dwharf.differential.scripts` selects others. At a threshold of 1 million rows, 102 of the 103 TPC-DS statements
at scale 1 returned the rows of one node; Q4 exceeded that run's timeout of 10 s.

## The fixed cost of a task

Simple scans had become 40 to 50% slower than with one part for each node. On four nodes and 24 million rows, on a busy machine, the number of tasks alternated on one cluster.
CPU milliseconds of all nodes for one query, in the last two of three rounds:

| Tasks for each node | Sum, 7 groups | Star join | Filtered large join |
|---|---|---|---|
| 4 | 1,180; 1,230 | 1,820; 1,956 | 3,253; 3,023 |
| 1 | 730; 580 | 1,450; 1,423 | 2,386; 1,820 |

So a task costs about 45 ms. A stage that reads no partitions, and writes none or only aggregated ones, now gets further tasks only of 4 million rows.
A first rule, which excluded every hashed output, changed nothing: partial aggregates are hashed too. Its latency on a quiet machine is not measured again.
