# Evaluation order and security barriers

## Problem

Both executors moved conditions toward the scans without asking whether they can fail.

- `SELECT * FROM v WHERE id = 1 AND contract::int > 0` put a value from a row that `v` hides into its error message.
- `WITH v AS (SELECT s::int n FROM t WHERE position('/' in s) = 0) SELECT ... WHERE n > 5` failed, because DuckDB replaced `n` by the cast.
- `(b = 1 AND s::int BETWEEN 1 AND 9) OR (c = 1 AND s = 'x')` failed after DuckDB's expression rewriter had changed it.

## Options

| Option | Result |
|---|---|
| Disable `filter_pushdown` and `expression_rewriter` | Each removes one failure, but every query needs both rules |
| `OFFSET 0` on each view that the reader cannot see through | Not built. It stops key lookups and split scans, and makes a plan depend on the role |
| A projection with a volatile column, on which the fallible condition depends | Built first. It passed the leak tests, but the differential test found a wrong answer: with `random()` in its correlated subquery, `b LIKE ANY (SELECT 't%')` was NULL instead of FALSE |
| A projection with a constant column `zero`, and `zero + zero = 0` in the condition | Chosen. DuckDB's `pushdown_projection.cpp` keeps a filter that can throw above the projection, and lets the others pass |

It applies to every view and subquery, whoever reads it, so sessions still share plans. `Fallibility` lists the functions that cannot
fail; a new function is fallible until it is listed. The local executor needs no extra column. It keeps a fallible condition above a
projection, unless the input is one filtered table, whose conditions already run in order. 

A wrong guess was that DuckDB takes Java callbacks for infallible. Without the barriers, only 1 of the 12 views in
`SecurityBarrierTest` fails.

## Cost

No plan of the 22 TPC-H queries gets a barrier (scale factor 0.5, compared before and after the rewrite). The analysis took a median
of 0.25 ms for each query on its first run.

## Errors that read no hidden value

Whether `secret = 'x' AND id <> 1 / $1` failed revealed that a hidden row matched the first conjunct. `SecurityBarrierTest` compares
the outcomes of 48 such statements with and without the hidden row. On the local executor, views with a join leaked through
constants, uncorrelated subqueries, outer references, invalid units and time zones, and conversions at the ends of the timestamp
range. DuckDB leaked through none, since it knows that these can throw.

| Option for the local executor | Result |
|---|---|
| Raise the error of every constant at the start, as PostgreSQL does | Not built. It needs PostgreSQL's rules for `$1 <> 0 AND ...`, and misses subqueries and dates |
| Push down an infallible weaker form | The first design. Each kind of condition needs its own form, and a time bucket has none |
| Evaluate the constants of pushed conditions at the start, and pass the query to DuckDB if one fails | Chosen for conditions that are otherwise total, so `created > now() - interval '1 day'` stays an exact range |
| Keep the condition above the view, and push down a copy that is TRUE where it fails | Chosen for all others. The copy still reaches ranges and indexes; the condition is evaluated twice |

## What remains

Row counts in `EXPLAIN`, and response times, depend on hidden rows.
