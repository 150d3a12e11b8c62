# The SQL front end

## Problem

Clients speak PostgreSQL's dialect, and DuckDB executes most queries. Passing their text through is not an option. Of 94
probes, about 30 gave a different answer without an error (`7/2`, NULL order, `LIKE` escapes, numeric division), and
DuckDB's sandbox settings cannot tell our SQL from a user's, who could overwrite a cached Parquet file from inside a CTE.
The Java executor, file pruning and MERGE recomputation also need a typed tree. And ingest sends a 500-row, 12-column
INSERT 100 to 1,000 times a second, so parsing is on the critical path.

## Parser options

Measured beforehand on 54 hard statements, on 30 catalog queries from psql and pgjdbc, and on a 1,000 x 12 VALUES list:

| Parser | Of 54 | Of 30 | VALUES | Why not |
|---|---|---|---|---|
| libpg_query 15, to JSON | 51 | 30 | 5.9 ms | No maintained Java binding; we would ship a native build, and still write the binder |
| JSqlParser 5.4 | 43 | 19 | 53 ms | Wrong trees for `a\|\|b+c`; no COPY or `OPERATOR()` |
| DuckDB's `json_serialize_sql` | 19 | 30 | 81 to 114 ms | Serializes only SELECT |
| Calcite Babel 1.42 | 15 | 17 | 27 ms | Reads `$1` as a column |
| Trino 484 | 11 | 6 | 37 ms | Another dialect |

We wrote a recursive-descent parser with precedence climbing. It knows the unsupported syntax well enough to name it in
a 0A000, and no constraint is accepted and then ignored.

## Speed

`BinderBenchmark`, medians of 1,000, on a shared 32-core machine at a load average near 58. The range covers the last
three rounds of one run; differences under 2x are noise.

| Statement | Parse | Bind |
|---|---|---|
| INSERT of 500 x 12 literals (63 kB) | 0.42 to 0.76 ms | 0.18 to 0.36 ms |
| The same with 6,000 parameters | 0.36 to 0.64 ms | 0.26 to 0.48 ms |
| The literals with ON CONFLICT | 0.49 to 0.69 ms | 0.44 to 0.58 ms |
| A 133-character aggregate query | 7 to 15 us | 31 to 61 us |

The first version took 0.75 ms to parse and 0.68 ms to bind the literals. The profile showed the general cast lookup
for each cell, `Character.digit` on decimals, and a regular expression behind the cast from numeric to double. Literals
now convert straight to the column's type. The changes were not timed one by one, because the noise was larger than each.

One wrong guess: some rounds were 5x slower, which looked like deoptimization. They vanished with a fixed, pre-touched
heap, so they were most likely page faults of a growing heap. The remaining cost is one token object for each of 13,000
tokens; a bare scan of 1,000 rows took 0.35 ms, so a lexer over parallel arrays could gain up to 2x more.

## Binder decisions

- **DML is a query.** Each write becomes a plan that yields the address to delete and the row to insert. An upsert is a
  left join on the key, and MERGE is a join with a CASE that picks the clause, so both executors need no write operators.
  The same rewrite had matched PostgreSQL on 600 of 600 random cases in the earlier experiment.
- **The last projection stays open** (`BoundQuery`). INSERT, UNION and IN can then give untyped literals their types and
  add casts without another node, which keeps plans in the shapes that the Java executor recognizes.
- **Inferred precision must not become a constraint.** `1.5` is typed numeric(2,1) so that DuckDB computes it natively.
  CREATE TABLE AS would have kept that type and rounded later inserts; `DeclaredTypes` keeps only declared modifiers.
- **Lowering must not repeat a volatile call.** `CASE floor(random() * 3) WHEN 0 ...`, common in data generators, gives
  NULLs if each WHEN draws again. It becomes a lookup in an array instead. Repeating operands also makes nested BETWEEN
  and NULLIF exponential, so the binder charges every copy against a node limit.
- **A view stores its text and what each name meant**: relation ids and column ids. With text alone, ADD COLUMN changes
  what `*` means and a rename breaks the view or, after a table swap, silently redirects it. Storing the plan would have
  made every plan node a stored format.

## System catalogs

DuckDB's own `pg_catalog` ran 3 of the 30 client queries. Ours is three SQL resources: tables whose rows Java computes
from the statement's snapshot, views over them, and functions such as `pg_get_indexdef` that the binder expands into
subqueries. The executors therefore know nothing about catalogs. OIDs are hashes of relation ids, so nodes agree on them
without coordination. `regclass` is an `oid` that the binder turns into a name where text is expected; a real type
would have needed the catalog in every codec. A type modifier carries the alias through subqueries, and the uses that
would still print a number are refused.

## What the differential test found

Of the first 284 statements, two gave another outcome than PostgreSQL, from one cause: it checks NOT NULL on a proposed
row before it looks for a conflict, and our join discarded that row. The next 55 showed the result type of NULLIF on
`real` and `varchar`, the parameter types of an IN list, a function alias used as a column, and lost `char(n)` padding.
All but the padding are fixed, and a statement that would show the lost padding is refused.
Message texts and positions still differ for about 25 errors; only SQLSTATEs are compared.

## Silent differences that targeted queries found

The statement generator found none of these. Queries aimed at DuckDB's optimizer rules and at RE2 did.

- **DuckDB treats equal intervals as interchangeable.** `t + interval '1 month', t + interval '30 days'` returned the
  first column twice, and a subquery correlated on an interval reused the result of an equal one. The printer makes the
  second such constant volatile, and passes correlated intervals as text.
- **A `RANGE` frame of `'1 day'` was 24 hours** in every time zone. The offset is now computed for each row.
- **RE2 does not choose PostgreSQL's match.** There the first quantifier makes the whole pattern greedy or lazy, and an
  alternation takes its longest branch. `\s` and `[\W]` also lacked their non-ASCII members. Spelling the classes out as
  ranges made RE2/J loop forever when it folded the case of U+1C80 to U+1C88, so those are left out when case is ignored.
