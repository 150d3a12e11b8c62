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
so a prepared statement returns to its own plan after any DDL.

## Other misses

- A `VALUES` subquery of `MERGE`, `UPDATE`, `DELETE` or `INSERT ... SELECT` gets its column types from all its rows. They are resolved from the scanned values, and select the
  template's plan. Binding had been a fifth of the CPU of such a `MERGE`. Only point writes use it, because the planner treats an input relation differently in other joins.
- A single-row `UPDATE` whose NULLs move still needs a plan for each pattern. A statement now keeps up to 128 plans in 4 MiB, instead of 8.
