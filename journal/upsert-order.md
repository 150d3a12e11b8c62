# Upserts with repeated keys

## The problem

With the stored row `(1, 0)`, an upsert of `(1, 5), (1, 0)` with `WHERE t.v IS DISTINCT FROM excluded.v` stored 5. PostgreSQL 18 raises
21000, but accepts the reverse order. The plan filtered by `WHERE` before the writer looked for repeated rows.

## Options

| Option | Result |
|---|---|
| Refuse every repeated key | Not built. It fails statements that PostgreSQL accepts |
| A window function over the key, in the bound plan | Not built. Point writes, key joins and catch-up need a plan that works row by row |
| Pass the rows that fail `WHERE` to the writer, which tests their bit in the statement's deletion mask | Chosen. It needs the source order among equal keys |

Point writes, key joins and the local executor keep that order. DuckDB's joins do not promise it, so the general executor numbers the
source rows and sorts by that number, unless the source's keys are provably unique. A distributed write does not keep it, so an upsert
whose source has `ORDER BY` and may repeat a key stays on one node. `DO NOTHING` uses the same order.

`SET` and `RETURNING` now see rows that fail `WHERE`, so they are under a `CASE`. That was not enough: DuckDB raised a division by zero in
a correlated subquery of a branch that was not taken. Its outer references are now NULL on those rows.

## Cost

The target has 2 million rows, and the source 1.05 million without a key, of which 900,000 fail `WHERE`. One node with 4 processors and
1 GiB of heap, on a 32-core machine with a load average near 60, so only large differences count. The builds also differ in unrelated
commits. Three alternating runs, in ms:

| Upsert | Median before | Median after | CPU before | CPU after |
|---|---|---|---|---|
| Key join, `WHERE` | 415, 398, 299 | 321, 424, 340 | 921, 827, 876 | 1,026, 997, 906 |
| Point write of 500 rows, 450 failing `WHERE` | 3.1, 3.2, 3.9 | 3.6, 3.8, 4.1 | 6.9, 7.8, 8.2 | 6.9, 7.3, 7.9 |
| General executor, `WHERE` | 616, 751, 594 | 1,545, 1,878, 1,376 | 1,367, 1,347, 1,320 | 1,997, 2,383, 2,267 |
| General executor, `DO NOTHING` | 338, 797, 334 | 697, 628, 647 | 700, 863, 633 | 1,013, 1,003, 930 |

The general executor takes 2 to 2.5 times as long. It runs a large upsert only where a key join does not apply. Omitting its sort for a
source without `ORDER BY` would be valid SQL, but the build side of DuckDB's join would then decide between success and 21000.

## What remains

Random upserts, `MERGE`, `UPDATE ... FROM` and `DELETE ... USING` ran on PostgreSQL and with each executor setting: 1,018 statements, on
tables with 12, 20,000 and 230,000 key values. The differences that were read are of three kinds:

- A statement that violates two constraints may report the other one.
- An upsert that changes a key got 21000 if a later source row had the old key. That is [fixed](bugs/transactions/upsert-of-changed-key.md).
- A table without `ORDER BY` is not always read in insertion order, so another row of a repeated key may come first.
