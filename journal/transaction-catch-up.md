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

## Converging under heavy ingest

These runs used two 8-core virtual machines: one for ingest, and one for storage, `etl`, maintenance and the client. The target had
20 million rows. 1x is again 80 COPYs and 20 upserts of 500 rows a second, now on 100,000 hot keys. With *full overlap*, all upserted
keys are in the source; otherwise a tenth of them. Each form ran twice, and identical runs differ by up to a factor of two.

At 6x with full overlap, a plain MERGE, `UPDATE FROM` and the watermark form each got 40001 at least once, and the join on a text
column always. Timestamps in each round showed three causes:

| Cause | Change |
|---|---|
| Every inserted key was discarded and computed again, at 1.5 µs each, although the source lacked it | `RestrictedPlan.selectSourceKeys` probes the source first. The first round of `UPDATE FROM` then had 7,840 stale keys, where similar rounds had had over 50,000 |
| Recomputed rows passed the inline limit every second round. Their upload and announcement took 35 ms, in which enough rows changed for the next upload | Rounds may together keep three times the limit inline, and continue during every announcement |
| The writer reserved after a fixed number of attempts, each of which sent its rows to the owner | It runs rounds on its own replica until they stop getting shorter |

They were built together, so only their sum is measured. Seconds, at 6x with full overlap:

| Form | Alone | Before | After |
|---|---|---|---|
| Autocommit MERGE | 0.30 | 0.84, 0.90, 1.58, **40001**, 0.68, 0.54 | 1.22, 0.72 |
| Interactive block | 0.19 | 0.91, 0.97 | 0.49, 0.60 |
| Watermark that ingest advances | 0.49 | **40001**, 1.65 | 1.49, 0.73 |
| Appended source | 0.17 | 1.55, 1.13 | 0.64, 0.56 |
| `UPDATE FROM` | 0.16 | 1.12, 0.73, **40001**, 0.70 | 0.38, 0.44 |
| Join on a text column | 0.80 | **40001** four times | 2.98, 3.01, 3.49, 3.74, and **40001** twice on a later build |
| The same with an appended source | 0.59 | **40001** twice | 4.91, 8.50, and **40001** four times |

The join on a text column spent 1.7 µs on each changed row, evenly in six steps. It now probes its source once for each new row
instead of twice, and all forms remember their recomputed keys in a hash table instead of searching the files again. Those two
changes were not measured by themselves. Nor were `DecodedColumns`, which replaced a limit on the table's size with the cost of the
pages read so far, and the exemption of the longest round from the timeout. With them, and a tenth of the overlap:

| Form | Alone | 1x | 6x | 14x |
|---|---|---|---|---|
| Autocommit MERGE | 0.34 | 0.62, 0.35 | 0.61, 0.47 | 0.63, 0.52 |
| Interactive block | 0.25, 0.21 | 0.41, 0.46 | 0.65, 0.53 | 0.74, 1.02 |
| Appended source | 0.24, 0.19 | 0.38, 0.33 | 0.48, 0.58 | 0.78, 1.44 |
| `UPDATE FROM` | 0.19, 0.18 | 0.39, 0.39 | 0.41, 0.51 | 0.63, 1.25 |
| Join on a text column | 1.48, 0.83 | 1.24, 1.02 | 1.52, 1.88 | **40001** twice |
| The same with an appended source | 0.74, 0.79 | 1.36, 1.56 | 1.93, 2.31 | **40001** twice |

One thread cannot follow 700,000 changed rows a second in a join on other columns. Dividing a round by key is untried.

### On 100 million rows

Here `etl` and maintenance had one machine, and ingest, storage and the client the other. Every run committed at its first attempt.

| Form | Alone, s | At 1x, s | Ingest p99 meanwhile, ms | At 20x, s |
|---|---|---|---|---|
| Autocommit MERGE | 8.23 with no cached file, 0.41 | 0.77, 0.53 | 6 | 1.57, 2.91 |
| One query string | 0.38, 0.42 | 0.50, 0.49 | 8 | |
| Block, `REPEATABLE READ` | 0.34, 0.31 | 0.50, 0.85 | 8 | |
| Block, `READ COMMITTED` | 0.31, 0.34 | 0.95, 0.85 | 8 | 3.90, 5.41 |
| Watermark | 1.71, 0.98 | 1.56, 1.19 | 9 | |
| Appended source | 0.32, 0.29 | 0.72, 0.55 | 16 | |
| `RETURNING` | 0.51, 0.54 | 1.07, 0.94 | 8 | |
| Join on a text column | 2.83, 2.43 | 3.59, 3.53 | 9 | |
| The same with an appended source | 2.77, 2.34 | 3.65, 3.59 | 14 | |
| `UPDATE FROM` | 0.46, 0.41 | 0.75, 0.74 | 14 | 1.69, 2.11 |
| Upsert | 0.43, 0.43 | 0.83, 0.82 | 14 | |
| `UPDATE` with a filter | 2.53, 2.06 | 2.70, 2.87 | 12 | |

Blocks and the appended source **miss twice the time alone**. Ingest's p99 was 8 ms without a MERGE, and 16 ms during 15 in succession,
which took 0.8 to 1.3 s each. At 20x ingest was saturated even before the MERGEs, with a p99 of 1.1 s, so those runs show only that the rounds converge.

### MERGEs in succession

At 1x, MERGEs of different keys slowed from 0.7 to 2 s, and from the 21st on most ended in 40001. We had expected their overlapping
files to be the cause. It was the owner's cache of delete files: once full, Caffeine's frequency filter rejected each new file, and
the owner asks for a new validation while a commit's delete file is not cached. With LRU eviction, 100 MERGEs in succession, which
replaced each row two or three times, took 0.4 to 0.7 s at first and 0.2 to 0.4 s at the end, on one machine. An update of 100
random keys stayed at 3 to 7 ms.
