# Catching up whole transactions

## The problem

[Key recomputation](write-conflicts.md) served one autocommit statement that joined an unchanged source on the primary key.
`BEGIN; MERGE; INSERT; COMMIT` committed 0 times in 20 under only 50 updates a second of its keys. No MERGE committed that had a
watermark from its target, an appended source, `RETURNING` or a join on other columns.

## Which serial order

A standalone model ran 13 long programs against up to three of 15 concurrent ones: 724,842 conflicting histories. An anomaly
is an outcome that no execution under snapshot isolation gives.

| Rule | Commits | Anomalies without an intermediate reader | With one |
|---|---|---|---|
| Recheck the newest row with fixed sources, guarded by column lineage | 272,520 | 42,380 | 16,626 |
| The same, with watermarks exempt | 401,913 | 112,397 | 58,827 |
| BEFORE: apply the concurrent commits on top of the transaction's rows; else AFTER | 423,704 | 0 | 18,234 |
| **AFTER: the outcome of a run on the newer snapshot** | 172,598 | 0 | 0 |

The recheck loses updates. With BEFORE, an acknowledged write can appear in no snapshot. We chose AFTER. In that model a changed
input aborted the transaction; we widened the rule to recompute what the change affects.

## The design

`TransactionLog` keeps the statements, and after a conflict passes a new workspace through them in order. Each compares its old
input snapshot with the new one (`RowDifference`). That covers concurrent commits and the corrections of earlier statements alike,
so a temporary table needs no special case.

- `KeyPath` follows key expressions down a plan. `AffectedKeys` uses it to map changed rows to keys, and `RestrictedPlan` to map
  keys to input rows. A second scan of the target is one more changed table. This replaced four analyses: `KeyLocality`,
  `KeyRestriction`, `Recomputability` and `IndexSites`.
- Each statement keeps its own version of its target, which only gains rows and deletions, and copies the rows that earlier
  statements changed (`StatementChanges`). Rebuilding the table in each round was rejected on paper: every uncommitted row would
  get a new id, and look changed to the next statement.
- Hash indexes belong to files, so an appended source needs no index maintenance.
- A MERGE on other columns searches its target only if a source row or a joined column changed. Hot upserts change neither.
- A plain rebase comes first, so whatever committed under snapshot isolation still does.
- Results are withheld as gaps in the connection's output buffer, which are filled at the next flush. That serves simple
  queries, pgjdbc's split query strings and pipelines with one mechanism, and keeps the order of notices and errors.

`EtlModelTest` compares every table and result of random jobs with a run of the same job just before the commit. It found one
bug: a `DELETE` did not read its target's key columns, so it missed the rows that a changed `NOT IN` list affected. On a busy
machine it also showed that the limit on slow reruns counted the rounds between the statements of a `READ COMMITTED` block.

## Measurements

A local cluster and a pgjdbc client shared an 8-core virtual machine. The target had 100 million rows of 7 columns, and the
source 500,000, with evenly spread keys. Open-loop ingest sent 80 COPYs and 20 upserts of 500 rows a second; the upserts had
log-uniform keys, all among the source's. Each form ran alone and under ingest, alternately, three times. Sums of two counters
confirmed that no upsert was lost and that each source row was applied once; they do not check the forms that delete, or the
number of rows under a moving watermark.

| Form | Alone, s | Under ingest, s | Slowest ingest commit, ms |
|---|---|---|---|
| Autocommit MERGE | 0.51, 0.43, 0.38 | 0.66, 0.91, 0.48 | 39 |
| MERGE and audit row, one query string | 0.43, 0.37, 0.33 | 0.50, 0.65, 0.50 | 190 |
| The same, interactive, `REPEATABLE READ` | 0.33, 0.32, 0.35 | 0.57, 0.45, 0.55 | 39 |
| The same, `READ COMMITTED` | 0.38, 0.39, 0.39 | 0.71, 0.50, 0.63 | 24 |
| Appended source, and an audit row with the target's `count(*)` | 0.90, 0.54, 0.88 | 1.20, 0.95, 0.83 | 51 |
| Temporary table with a watermark, then MERGE | 0.90, 1.54, 0.86 | 1.20, 1.00, 1.24 | 29 |
| The same, then DELETE and INSERT | 0.98, 1.10, 0.95 | 1.75, 2.09, 1.43 | 24 |
| Watermark that ingest leaves unchanged | 2.05, 0.39, 0.33 | 0.60, 0.60, 0.43 | 24 |
| Watermark that ingest advances | 0.72, 1.38, 1.10 | 0.98, 0.98, 0.47 | 24 |
| Source that gains 2,000 rows a second | 0.41, 0.33, 0.42 | 0.48, 0.53, 0.75 | 35 |
| `RETURNING` | 0.39, 0.38, 0.40 | 0.45, 0.73, 0.51 | 148 |
| Join on a text column | 2.97, 1.75, 1.70 | 2.65, 2.59, 2.38 | 28 |
| `UPDATE FROM` in a block | 0.29, 0.26, 0.32 | 0.36, 0.35, 0.57 | 27 |
| Upsert in a block | 0.36, 0.35, 0.36 | 0.68, 0.44, 0.39 | 17 |
| `DELETE USING`, then MERGE | 0.71, 0.27, 0.39 | 1.00, 0.69, 0.61 | 39 |
| `ALTER COLUMN TYPE`, 20 million rows, one run | 11.99 | 12.78 | 68 |
| **Join on a text column, with an appended source** | 2.41, 2.23, 2.19 | **40001 after 11.0**, 4.24, 4.38 | 65 |
| Source with `LIMIT`, which cannot catch up | 0.55, 0.42, 0.39 | 40001 after 1.39, 1.75, 1.30 | 43 |

The rows come from four builds. Two other runs of the interactive block missed 2x, for a cause that we did not find: 1.79 s against
0.43, and 1.17 against 0.39. **During the first MERGE of a new cluster, the slowest ingest commit took 0.6 to 1.5 s**, and in two
later runs 0.3 s. We did not separate compilation and cold key indexes from the MERGE's own effect.

A round takes about 0.3 of the time that it covers, typically 120, 17 and 8 ms. Primary key lookups are 43% of its samples,
since each changed key is looked up about eight times. Dropping the keys that the source lacks first is the next gain.

Each change by itself:

| Change | Effect |
|---|---|
| Evaluate watermarks before the query, instead of again at the first conflict | The second evaluation took 0.3 to 1.4 s. The advancing watermark under ingest fell from 1.51, 1.52 and 2.40 s to the figures above. Alone it had been steadier, at 0.59 to 0.66 s |
| Keep computed groups between rounds (`GroupCache`) | We had guessed that file indexes suffice. A source of 50 groups over 250,000 rows then lost all 30 rounds on a node with little memory; now it commits |
| Let inserts outside the holder's key range pass a reservation | No measurable gain: ingest p99 was 19 to 32 ms in five runs and 187 in one, against 16 to 29 before. In these runs the last round takes under 15 ms. Upserts are still held, since any of them can make the holder stale |

A join on other columns with an appended source searches the target in every round. Its index would not fit the statement's
memory at this size, so a query does it, which barely fits a reservation.
