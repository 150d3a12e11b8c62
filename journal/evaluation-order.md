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

## One placement pass

Eight classes had come to patch this problem, with two lists of function names for "can fail", and two reruns after an error: one
with [late projections](bugs/queries/projection-fails-before-join.md), one with [guarded range keys](bugs/queries/guarded-subqueries.md#keys-of-range-joins).
A rerun cannot follow the first batch, and it covered no overflow. Of 300 generated queries on views with failing rows
(`computed_columns.grammar` and two further forms), run on both executors, 221 of the 600 outcomes differed from PostgreSQL's. After the change,
13 did: one error that PostgreSQL does not raise, and 12 answers where PostgreSQL's plan fails on a removed row.

| Part | Job |
|---|---|
| `FailureRule`, on each function | Yields the `FailureMode` of a call, from which `isLeakproof` and `canFail` follow |
| `Plan.SecurityBarrier` | The binder's mark of hidden rows |
| `PredicatePlacement` | Copies conditions below the groupings, sorts and lateral joins that need a fallible column |
| `ColumnDeferral`, `UnionDeferral` | Move every other fallible column up to its first use |
| `Speculation` | Computes a costly deferred column early as well |
| `BarrierLowering`, `GuardedConditions` | Keep DuckDB from undoing that. Most of their code is the earlier barrier code |

`GuardLowering` and `GuardedSubquery` stay. They make up for DuckDB's turning a subquery in a branch into a join, which no placement prevents.
The local executor gets only the deferral, since its planner pushes all conditions itself, and a second copy of one would change the shape of a summary.

### Late columns without their cost

Computing a column late had been 30 times slower for a dimension's JSON field, because each fact row computed it.

| Option | Result |
|---|---|
| Compute it early in DuckDB's `TRY`, and late where that failed | Not built. After one error, `TRY` evaluates the chunk row by row, with an exception for each failing row. The tables that need this have millions of them |
| The same, only for inputs that are much smaller than the largest | Not built. Every threshold leaves a slow case on each side, and it misses a column that many branches read |
| Compute it early in calls that share a flag. The first error sets the flag, and the rows from then on carry their operands instead | Chosen. Clean data costs what it did, and dirty data what the rerun did |

A union now shares operand columns among its branches, so its plan grows linearly.

### Join keys without a rerun

A guarded inequality's key is the greatest or least value of its type where it fails, and the guarded condition decides on the matches. A join on `OR` pairs a row whose key fails
with all rows. Both use `TRY`, which replaced the 128-bit keys and works for any expression. Doing so for arithmetic on numerics took TPC-DS query 58 from 260 to 470 ms, so those keys stay unguarded.

A correlated subquery that can fail now gets its barrier above the whole join. On one relation, it made DuckDB apply the join's keys after a cross product.

CPU milliseconds of the node and its workers, on four cores of a busy machine: medians of three alternating runs, with the local executor off. Repeated measurements of one query differed by up to a factor of 2.

| Query | Before | After |
|---|---|---|
| 2 million rows joined with 200 that compute `(document::jsonb ->> 'k7')::int` | 180 | 180 |
| Five conversions on the 2 million rows, below the join | 1,090 | 950 |
| A conversion that fails on half of them | 370 | 400 |
| Band join of integers with 30 million matches | 2,400 | 2,910 |
| Join on `a = b + 1 OR a = b - 1`, a million rows each | 1,060 | 810 |
| TPC-DS at scale 0.3: query 30; query 81; all 99 | 120; 220; 16,100 | 60; 60; 15,850 |

### Mistakes on the way

- Any projection above a barrier first stood in for it. A view that is `SELECT *` has none of its own, so that was the reader's, through which DuckDB inlined `date_trunc('fortnight', ...)`
  into a pushed condition. `SecurityBarrierTest` caught the leak.
- `SymbolAllocator` replaced fixed ranges of ids. A key join allocated after its source alone, and so reused the id of the target's key. `KeyJoinTest` caught that.
- Setting unused columns to NULL did not fix the XX000 of a nested `LATERAL`: a removed subquery makes further symbols unused. The cause was that a summary bound outer values that no row needs. `nested_queries.grammar` showed it.

The size of a value counts as no error of a function. [Fences](bugs/access-control/error-depends-on-hidden-row.md) cover it, and the errors of a view's own conditions.
