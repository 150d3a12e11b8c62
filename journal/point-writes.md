# Point writes in every form

## Problem

Twenty times the reference load needs 400 upserts/s of 500 hot rows. A node peaked at 207 to 265, whatever its cores. Its
combiner ran each statement's whole left join on one thread, at 9.7 µs a row, and stopped while its commit was in flight:

| Part of the serial section | Share |
|---|---|
| Gathering 12 columns of the old rows | 40% |
| Key search | 22% |
| `CASE` for each column, and the join | 15% |
| Parameters to vectors | 10% |
| Masks, staging, encoding | 13% |

Only `VALUES` lists were recognized. `unnest`, driver batches and batches in a block had a p99 of 1.5 to 5.8 s in the main job.
Several arrays were unnested by a subscript for each position, which copied every array for each row.

## Options

| Option | Result |
|---|---|
| Run each batch in key partitions | A prototype with 4 partitions went from 253 to 660 statements/s. It saves no CPU, adds two thread hand-offs to each batch, and one cold row still delays all waiting sessions |
| A row-major cache of hot rows | 0.08 µs for an update in a microbenchmark. Not built: it needs invalidation and a budget, and a workspace's staged chunk already is a hash table of the batch's rows |
| Run the next batch on the uncommitted state | Not built. Its deletes need row ids that only the owner assigns, so it could not be sent earlier |
| **Each session evaluates its rows and reads their targets before it queues** | Chosen. The first, second and fourth parts above run on all cores and during the previous commit. The leader tests each row's deletion bit, and reads only the changed rows again, which are in memory |

The analysis yields a source that does not depend on the snapshot, key expressions, and the key join's row programs. A batch of
single-row statements is the same plan with its parameters as columns. psycopg chooses an integer parameter's type by its value,
so one `executemany` alternates among several plans, and a batch must span them.

Reporting `INSERT 0 1` for a pipelined upsert before running it would have needed no change in the protocol layer. It was
rejected, because an error would then be attributed to the wrong statement.

## Measurements

An 8-core virtual machine ran the whole cluster and a pgjdbc client. The table had 4 million rows of 12 `NOT NULL` columns. A
statement has 500 keys, log-uniform among 100,000. A sum over the table was checked after each run. Runs lasted 6 to 12 s, with
the compiler still using 3 to 22% of the node's CPU, and repeated runs differed by up to 40%. The builds also differ by unrelated
changes, such as the separate segments of updated rows.

| Load | Before | After |
|---|---|---|
| `VALUES`, 16 clients, statements/s | 235, 266 | 474 to 709; 309 in a node's first seconds |
| `VALUES`, 48 clients | | 694, 712 |
| CPU of the node for each row at 16 clients, µs | 12.2, 15.5 | 6.2 to 9.9 |
| `unnest`; JDBC batch; 8 clients, statements/s | | 514; 303 |
| JDBC batch at 20/s: p50 and p99, ms | 32, 40 | 12, 19 |
| Single-row `UPDATE`/s from 64 pgbench clients: prepared; literal | 7,400; 5,100 | 7,500; 4,500 |
| Single-row prepared `INSERT`/s | 8,700 | 6,800 |

The last two rows are single runs, and their loss is not explained. A literal statement now prepares three small plans instead of one.

| Change | Gain by itself |
|---|---|
| Reading targets before the queue, and specialized row programs | 266 to 537 statements/s. The serial section is 1.5 µs a row in the profile |
| `CASE` skips a branch that no row takes | It was 6% of the node's CPU, for the `NOT NULL` tests. Throughput did not change measurably |
| `jsonb` is normalized from bytes, without a tree | From 12% to 1.8% of the node's CPU under `COPY` and `INSERT` |
| The planner does not box literal rows; canonical parsers for `numeric` and `uuid` parameters; `jsonb` equality in row programs | Not measured by themselves |

At the reference rate of ingest without queries, p99 was 11.5 ms for upserts and 10 ms for `COPY` and `INSERT`. With uuid keys, a
`jsonb` and a plain `numeric` column, and half of the keys drawn from the whole table, upserts had 29 ms as `VALUES`, 36 as
`unnest`, 30 as a batch and 29 in a block. The largest cost there is the search for random keys, which probes every file.

The machine could not run 20x: it reached 610,000 rows/s, at 4.2 µs a row on the ingest node.

## Two nodes on the same keys

The node with the smaller batch finishes first and wins each round. The other's batch grows until it obtains a reservation.
A backoff made them alternate, until [ordered reservations](contended-writes.md) replaced it.

| | Without | With | One node |
|---|---|---|---|
| 16 clients, statements/s | 384, 388, 390, 394 | 424, 431, 503, 576 | 474 to 709 |
| 48 clients | 711 | 695 | 694, 712 |
| p99 at 200/s, ms | 39 | 43 | 14, 41 |
| p99 at 300/s, ms | 189 | 59 | 33, 35 |

So two nodes remain up to about 15% slower than one with few clients. Forwarding statements to one node would remove that, but
needs their sessions' settings and privileges there. Reservations without a cooldown would cost a round trip in each cycle,
and let one group hold a table all the time. Neither was built then.
