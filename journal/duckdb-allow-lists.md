# What may reach DuckDB

## Problem

Of 40 queries that differed from PostgreSQL 18, 35 failed in plain DuckDB 2.0.0.1 too. They included everyday anti-joins and
`row_number() = 1`. No tested version or setting removes them all. Version 1.5.6 fixes 11, but lacks functions that the bridge
needs and returns NULL for `1/0`.

## Optimizer rules

Times are relative to all 46 rules, on four cores of a busy machine. Single queries varied by about 20%.

| Enabled rules | TPC-H, scale 2 | TPC-DS, scale 0.5 | Fixed, of 35 |
|---|---|---|---|
| 6 | 1.06 | | 10 |
| 7, with `deliminator` | 1.02 | | 8 |
| 8, with `top_n` | 1.03 | 1.13 | 8 |
| **15, in `OptimizerRules`** | 1.05 | 1.01 | 9 |
| None | | | 18 |

TPC-H alone selects too few rules: with 10, an IN list of 1,000 items took 6.7 times as long. Disabling a rule can create a
fault: without `empty_result_pullup`, a generated query had a new internal error.

## Plan shapes

Known shapes are printed as they are, and the others are lowered. The causes are inferred from plans and results.

| Fault | Remedy |
|---|---|
| A correlated IN confuses NULL and FALSE if it has a nested subquery or a volatile call | `QuantifierLowering`: one aggregate over the comparisons |
| A scalar subquery that is not correlated by equalities alone misses its second row | Collect the rows, and check their count |
| A sort or window loses the row of an empty correlated aggregation | Add a `count(*)`. Empty grouping sets become branches of a UNION ALL |
| A correlated LIMIT fails | `row_number()` and a filter |
| A subquery in a join condition fails, or invalidates the instance | `JoinLowering`: a filter, a column of one input, or a lateral join |
| An outer join on three inequalities and a residual condition pads the wrong rows | Only two inequalities stay keys |
| A join whose keys are a constant and an array with NULLs loses matches (3,592 of 8,000) | Compare arrays by sort key |
| The order of a sorted subquery is lost | `InputOrder` gives its keys to the window, aggregate or limit |
| A variance of values near 1.7e12 is wrong in the fifth digit | `FloatMoments` also aggregates the values without their leading bits |

A wrong guess: the array fault first looked like one of correlated `unnest`, because small uncorrelated joins were right.
It needs a constant first key, and then affects any join.

Collecting all values would reproduce PostgreSQL's variance exactly, but needs memory for each row, so it was not built. The
last digits can still differ, as they do between PostgreSQL's own serial and parallel plans.

## Results

Random queries with nested subqueries on tables of up to 7 rows, compared with PostgreSQL. The generator gained shapes and a
length limit between the rows.

| Build | Queries | Wrong rows | XX000 |
|---|---|---|---|
| Rule allow-list only | 18,706 | 8 | 95 |
| With lowering | 17,524 | 0 | 3 |

The three have several conditions on outer columns around a set operation, grouping sets or an outer join. See below. A scalar subquery with two rows can also raise 21000 where PostgreSQL never evaluates it.

Best of 4 runs on 200,000 and 2 million rows, in ms. The machine was saturated, the builds did not alternate, and the second
has other changes too, so only large ratios mean anything.

| Query | Before | After |
|---|---|---|
| Correlated EXISTS; NOT IN; aggregate | 584; 431; 157 | 170; 288; 174 |
| Scalar lookup by equality; with an inequality | 78; 103 | 58; 142 |
| Lateral top-N; `ARRAY(subquery)`; subquery in ON | 143; 730; 120 | 157; 311; 63 |
| `stddev` of floats; as a window | 47; 86 | 135; 212 |
| `corr` | 112 | 618 |
| `ntile` | 202 | 314 |

Open: an aggregate in an inner lateral join, `FROM c, LATERAL (SELECT max(v) FROM o WHERE cid = c.id)`, takes either about
0.4 s or 6 to 8 s, with 10 s of CPU time. The slow case occurred in 1 of 12 runs before, and in 5 of 8 after. The cause is unknown.
After DuckDB moved to worker processes, 56 runs on three pairs of tables took 0.09 to 0.8 s, so it is not reproduced, and not fixed.

## The deliminator

A second generator, which concentrates on several outer columns around set operations, grouping sets and outer joins, gave
"Failed to bind column reference" for 25 of 2,644 queries. The shortest had none of those operators:
`WHERE t.y = o.y AND t.x IS NOT DISTINCT FROM o.y`, with `o.x` in the select list. We infer that the rule counts comparisons, not
the columns that they cover. `OuterReferences` wraps the outer columns in COALESCE unless each is compared once, in one filter.
That left 1 error in 15,749 queries, and no wrong rows. The remaining error is now 0A000.

## Exact moments of integers

`var_pop` of four integers near 1e8 gave 2.4999999999999893 for 2.5. For integers, n² times a variance or covariance is an integer,
so `FloatMoments` rounds that product, at the cost of one more aggregate for each argument. Fractions can still differ from
PostgreSQL in the last digits. [Aggregates in Java](floating-point.md) replaced this.
