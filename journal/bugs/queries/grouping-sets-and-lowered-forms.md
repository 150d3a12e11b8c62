# Five expressions lost their meaning when they were lowered

Found by a model-run tester of clients, who read the binder and compared the results with PostgreSQL.

| Expression | Cause | Fix |
|---|---|---|
| `k IS NOT NULL`, `k NOT IN (...)`, a simple `CASE` or `NULLIF`, beside a grouping set on `k IS NULL`, `k IN (...)` or `k = 1` | The key matched a part of the lowered form | Such parts are marked, and match no key |
| `ROLLUP (t COLLATE "C", t)`, `ROLLUP (b AND true, b)` | The binder reduced both keys to the column, so they became one key | In a query with grouping sets, such a construct is a `COALESCE` of one operand |
| `percentile_disc(k / 2.0)` with `ROLLUP (k)` | The fraction was computed from the input rows, in which `k` is not NULL | One call for each combination of omitted keys, selected by `GROUPING`. A subquery on such a key is 0A000 |
| `NULLIF` of `char(n)` and `text` | The result stayed `char(n)`, with its padding | It is `text` |
| `greatest` and `least` of `jsonb` | They compared the text | 0A000, as for any other ordering of `jsonb` |

Marking the fields of `(a, b) IS NULL` was wrong: PostgreSQL does match those with keys. A model-run tester of the fixes found that a percentile with `FILTER` and a computed fraction
then got 42803, because the filter also guarded the fraction. It no longer does. The fixes cost nothing in other queries.

**Test.** `edge_values.sql`, which `DifferentialTest` compares with PostgreSQL.
