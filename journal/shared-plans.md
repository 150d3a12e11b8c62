# One plan for what applications send

## Problem

At six times the reference load, an independent client built a backlog of seconds. Its INSERT had 500 rows with a parameter for each value, and pgjdbc
declares no type for `setObject(index, null)`. Plans were cached by text and declared types, so each batch was bound and planned again. So was each new
row count, each text with interpolated literals, and each text with a tracing comment.

## Options for INSERT

| Option | Result |
|---|---|
| Accept a cached plan for an undeclared parameter | Wrong: the inferred type can differ from the one that an earlier batch declared. It also needs a plan for each length |
| Rewrite the rows as `unnest` of arrays | It boxes each value, and cannot insert arrays |
| Convert the values once, to the column types of the first plan | Wrong after `ALTER COLUMN TYPE`: the literal `'007'` would become the text `7` |
| **A template with an input relation. An execution keeps the client's bytes, and decodes them for the plan of each run** | Chosen. It replaces the decoder of literal rows, whose vectors were part of the plan |

Each value keeps its own source type and cast, because psycopg picks an integer's type by its value. Errors keep their phase: a type or literal that does not fit
sends Parse to the statement's own plan, and a value that does not decode sends Bind to the boxed parameters, whose casts fail at Execute.

The first scanner refused rows that a comment follows, which is where tracing libraries put theirs. It also ran twice, once to count the tokens for the heap
budget, and read a `String`: together 20% of the node's CPU under literal INSERTs. It now runs once, on bytes.

## Literals of queries

Extracting every literal would change types, `ORDER BY 1`, the matching of `GROUP BY` expressions and function indexes. So only a literal that is applied directly
to a column is extracted, which is the statement that a driver with bound parameters sends. Two differences remained. PostgreSQL fails `SET code = 'too long'` even
if no row matches, so the casts of the parameters are checked when the statement is prepared. And a literal is parsed again after its column's type changes,
so a prepared statement returns to its own plan after DDL that changes the shared one. Doing so after any DDL made a catch-up take unrelated DDL for a conflict.

## Other misses

- A `VALUES` subquery of `MERGE`, `UPDATE`, `DELETE` or `INSERT ... SELECT` gets its column types from all its rows. They are resolved from the scanned values, and select the
  template's plan. Binding had been a fifth of the CPU of such a `MERGE`. Only point writes use it, because the planner treats an input relation differently in other joins.
- A single-row `UPDATE` whose NULLs move still needs a plan for each pattern. A statement now keeps up to 128 plans in 4 MiB, instead of 8.

## Measurements

CPU µs of the ingest node for a row or a statement, without the JIT compiler. A pgjdbc client and all nodes shared 4 cores of an overloaded machine. Rows had 14 columns, two of
which were NULL in one row of eight. Single runs of 5 s; equal loads differed by up to 20%.

| Load | 9d61dbd5 | After |
|---|---|---|
| INSERT of 500 rows of parameters; of 400 to 600; upsert of 500. The second column had a profiler attached | 42; 62; 47 | 12; 14; 18 |
| Upsert of 100 rows into 5 of 200 columns, likewise | 345 | 117 |
| `MERGE` from 500 rows of parameters | 33; 17 in another run | 19 |
| JDBC batch of single rows; one row for each commit | 22; 641 | 24; 792 |
| Lookup by key: prepared; with a new comment; with a literal | 169; 491; 333 | 180; 184; 314 |
| Aggregate of 50 keys: prepared; with literals | 255; 776 | 236; 443 |

Single rows gained nothing. Decoding is 2% of their profile, and the storage nodes were 11% slower in the same pair, so their loss may be noise.

The literal lookup gained little because a text that had occurred twice got a plan of its own, and binding those was still a fifth of the CPU. Now a text keeps its
constants only while no other text has its form. That gave 244 µs for the lookup and 343 for the aggregate.
