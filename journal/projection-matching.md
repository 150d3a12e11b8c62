# Matching queries to projections

## The problem

A [projection](../docs/guides/projections.md) stores sorted entries and totals. Its reader offers two operations: totals for some prefixes, time intervals and group columns, and rows in
time order. Unchanged dashboard SQL had to reach them, with the answer of a scan, at 2,000 to 10,000 queries a second. Before, "the last six hours by status" scanned for 2 to 9 s on a billion rows.

## Options

| Option | Decision |
|---|---|
| A plan node and an optimizer rule, as for materialized views | Not built. It would repeat the local planner's pushdown through views, policies, joins and subqueries, and need a form in the general executor |
| Recognize shapes: filter, group, join, top-N | Not built. Each combination is a new shape |
| **Run the query's own steps on totals** | Chosen |

The local planner already reduces a scan to a pipeline: a table access with its pushed conditions, then filters, computed columns and joins that work row by row. If those steps read only columns
that have one value within a total, a total can pass through them as one row. So joins, `EXISTS`, `LATERAL`, policies and their order of evaluation needed no code. Only the aggregate calls are rewritten, into
expressions of a total's row count and stored measures (`PartialMeasures`). Matching happens once for each plan.

### Time

Rules such as "hours nest in days" fail in half-hour zones and at transitions. Instead, each function of the time column supplies one thing: the distance from a time to the next possible change of its
result (`TimeStep`). Zone conversions and interval arithmetic compose by adding their own changes. The intervals go to the reader, and the query's own expression is evaluated on the first time of each.
Too many intervals cost time, but never change an answer. A comparison is such a function too, which gave `FILTER (WHERE t >= ...)`, optional bounds and range joins to a series of days.

An open window has no known end, and the table's statistics can hold `infinity`. So a read divides at most 4,096 intervals, or up to the current time, and adds one for the remainder. If that has rows, the next read
starts at the first of them.

`floor(epoch / n)` rounds, so it is evaluated at both ends of each interval. That check is needed: for the year 2300, `date_part` puts the last microsecond of an hour into the next.

### Expressions that fail

Refusing fallible expressions would exclude `sum(a * b)` and `avg(delivered - created)`. Failing the write would let an index block ingest. An entry therefore has a failure flag, which totals count, and a query that meets
one reads other columns or the table. Keys and predicates must be infallible, since a selection could not find such an entry.

### Identity

A B-tree with expressions is built again after a column is renamed, which would take hours here. The definition stores a hash of its expressions with columns named by position, and the layout id uses that. Any change of a
column's type still builds it again, even a widening.

## Measurements

One machine, 4 cores shared by a whole local cluster, 20 million rows over 90 days in 1 and 5 runs, cached. `pgbench -M prepared -c 2` with random windows and Zipf customers, for 4 s after as long a warm-up. The figure is the
dashboards node's CPU time for a query, with the protocol. They are single runs on a busy machine; repeats differed by up to a third.

| Query | CPU |
|---|---|
| An empty window: protocol, session, binding and aggregate | 58 us; 60 us with admission |
| A customer's totals, by status, conditional, by day, joined to carriers | 270 to 480 us |
| A customer's last 20 rows; with all columns by primary key | 170 us; 780 us |
| Company totals; by day; one of 40 carriers by day | 470 us; 520 us; 1,030 us |
| Top 10 of 500 destinations, joined | 1.6 ms |
| Top 10 of 100,000 customers, from all prefixes | 430 to 510 ms |
| Percentile of 1.2 million rows: streamed; grouped by the reader | 156 to 169 ms; 85 to 106 ms |
| Distinct count of the same rows: streamed; grouped by the reader | 120 to 161 ms; 63 to 65 ms |

In a profile of a customer's totals, the reader had 56% of the samples, binding the selection 9%, and the aggregate 4%.

Streaming rows merges all runs by all columns, which was half of its time. An aggregate that keeps distinct values anyway now asks for totals by that column, which the reader sums from signed entries without a merge, and
percentiles take weights. That is 70 ns a row, of which a third is the reader's hash table. The limit is about 14 ns.

## Admission

The first version relied on the session scheduler and on the admission of uncached reads. On a billion rows, 2,000 sessions then waited for a lock inside the reader for 140 s, and none was refused. The scheduler also judges a statement
by its text, whereas one statement here costs 0.3 ms or 5 s depending on its key. So each read takes a permit, and a run moves to a narrower lane when its counted work passes a limit. Two costly lanes keep a
0.1 s percentile from waiting behind a 5 s top-N. A permit covers only the read, so a query that goes on to wait for a summary holds none.

With 1,000 customer queries a second, p50 and p99 were 1.1 and 31 ms, then 0.7 and 5 ms. Beside 8 clients that always ran the top customers, they were 1.2 and 21 ms, then 1.3 and 19 ms. The same run without lanes was not made.
The lanes are not work-conserving: costly reads get at most half of the cores of an otherwise idle node.

## Wrong guesses

- A fixed cost for the totals of all prefixes. It suits 100,000 customers and is wrong by a thousand times for 40 carriers. The operator now remembers what its last run on totals cost, and counts the other projection's entries.
- That a B-tree with an equality is the more selective index. It is now probed for 1,000 rows.
- That an aggregate's argument is what the user wrote. The binder wraps a fallible one in its `FILTER`, which hid the declared measure.
- That the fact table drives a join. In `days LEFT JOIN facts` it is the right side, and an unmatched row counts once with NULLs.
- That an integer's negation cannot fail. It is 22003 for the type's minimum, which totals hid.
- That the reader's refusal of memory is an overload. A distinct count of 1.85 million values got 53000 on every try on an idle node of 1 GB. Such a query now goes to the general executor.

## What remains

[Advice](projection-advice.md) and [busy dashboards](busy-dashboards.md) have the later work.

- `sum(x / c)`, and `sum(x - y)` and `sum(-x)` of integers read entries unless they are declared, since totals show neither each row's rounding nor its overflow.
- A filter on one value of a group fetches the totals of all its values, although it adds only its own.
- A zone that comes from a joined table gives no intervals.
