# The heap of a plan

## Problem

Four kinds of ordinary SQL made a node with a heap of 1 GiB exit.

| Trigger | Cause |
|---|---|
| `INSERT` batches of 500 to 700 rows into 2 of 300 columns | The statement cache weighed only the text, and had no heap budget |
| 14,000 literal `UPDATE`s of 150 columns in one transaction | The transaction log counted a plan as 4 KB plus 24 bytes a character |
| 100,000 rows `(N, now())` into 2 of 300 columns | Each omitted column of each row had an expression |
| Eight large `INSERT`s after a comment with an apostrophe | The protocol layer had its own token counter, which knew only plain string literals |

Reading the code showed three more holders of uncounted plans: each statement of a query string kept its plan until the string ended, a named
statement was not counted again after DDL had widened its table, and an idle connection kept the plan of a short unnamed statement.
A class histogram during the new tests showed a fourth: the summary cache interned the conditions of up to 10,000 aggregates, whatever their size, and held 200 MB
of `IN` lists from closed sessions.

## Design

- `PlanSizes` counts nodes, symbols, expressions and constants. Measuring the object graph was rejected: a plan refers to the catalog and
  its operators to the column cache, and the operators are compiled only at the first run.
- Only a cached statement keeps plans for other sessions, and the cache weighs it again after each binding. Any other plan belongs to
  a prepared statement or a transaction log, which counts it.
- One projection above `VALUES` adds the omitted columns.
- The lexer counts the tokens.

## Calibration

Live bytes for each of several hundred prepared and executed statements, from class histograms under ZGC, in KB:

| Statement | 3 columns | 60 | 300 |
|---|---|---|---|
| `UPDATE` by key | 14 | 35 | 135 |
| `SELECT *` by key | | 13 | 45 |
| `SELECT id` by key | | | 17 |
| `DELETE` by key | | | 60 |
| Single-row `INSERT` | 8 | | 139 |
| Upsert with `coalesce` for each column | | 146 | |
| Query on a view of three tables | | 30 to 33 | |

The first weights, 200 bytes for each output of each node and for each expression, were 1.5 to 2 times too high for writes and 9 times
for the view, because filters and joins only pass their outputs on. Now only the node that defines a symbol counts it, and a write counts twice.
