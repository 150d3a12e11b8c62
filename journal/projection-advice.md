# Advising projections for unseen dashboards

## The problem

Users do not design projections: they run their dashboards, and declare what `wharf_index_advice` prints. To test that, a model wrote a second freight schema, with uuid keys, enums, floats and `jsonb`, and 44 queries
in the styles of Superset, Metabase, Grafana and a person. On 1.5 million rows, **the advised projections answered 18 from totals.** 13 read entries, which a large window refuses, and 13 scanned.

| Cause | Example |
|---|---|
| Advice had only columns | `sum(price - cost)`, `FILTER (WHERE arrived_at <= due_at)`, `GROUP BY CASE WHEN price < 100 ...` |
| It was recorded only after 100 ms, and only by the operator that ran | A fast scan of a small cached table; the second aggregate of a query that had fallen back |
| Every equality became a prefix | `hazardous = true` got a projection of its own |
| It needed an aggregate over the driving table, with a condition on a time | `days LEFT JOIN legs`, `DISTINCT ON`, latest rows |
| Totals lacked the form | Sums of floats, variances, `t <@ range`, `NOT EXISTS` |

## Decisions

- **A run is costly by its rows, and the plan records all its scans.** Time depends on the cache and on overload, and rows do not.
- **Expressions are printed from the bound plan, bound again, and kept only if the matcher accepts the result.** So a gap in the printer costs an `INCLUDE`, and never yields a definition that fails.
  Keeping the query's own text was not tried: a view's expressions have none.
- **A sample of 4,096 rows decides between a prefix and a group.** Files have no distinct counts. The first rule took `deleted_at` for a small group, because its few values were all that was not NULL.
- **A guarded division is not advised.** One failing expression makes all expressions of its entry NULL, which would take other queries off the totals.

| Form | Solution | Rejected on paper |
|---|---|---|
| Sum of floats | Three digits of 62 bits, each in the existing 128-bit sum, and a count of the values that do not fit | Floats do not cancel. Exact decimals have 50 digits. Computed columns would double the entries |
| Variance | From the count and two declared sums | A new measure, which adds a format for the same numbers |
| `sum(x - y)` of integers | The advice declares it | Deriving it needs the overflow of each row |
| `t <@ range` | Two comparisons with the range's first and last element, which summaries and zone maps serve too | A case in each of three matchers |
| `EXISTS` | A join to the distinct keys, if totals have them | |
| Top-N of rows by a value | A best-first search over times, by the stored maximum | A projection that is sorted by the value has no window |
| Bins | `floor(x)::bigint` stands for `floor(x)` | Groups of plain numerics, whose equal values print differently |

## Result

`ProjectionAdviceTest` has those queries and one more. 39 of the 45 read totals, 3 read ordered entries, and one searches by extremes. One percentile of a shipper reads that shipper's entries, and a chart in each depot's time zone reads all.

A third schema with 44 further queries, written afterwards, checked whether the rules generalize. In its first run 33 read totals. It found the sparse column, the bins, `count(DISTINCT primary_key)`, which
had become a grouping, and `approx_count_distinct`. Both schemas were checked on 20,000 rows, for their plans and answers, and not for their speed.

## What remains

- `'x' = ANY (array_column)` has no local form, so it gets no advice. `OVERLAPS` is unsupported.
- Variances of floats, `mode()`, and periods in a joined time zone read entries.
- Two distinct counts in one query need one grouping with both columns, which is rarely stored.
- Beyond 16 groupings the advice drops the newest, instead of proposing a second projection. It does not weigh the cost of writes.
- The first rows of many prefixes take their round trips one after another.
