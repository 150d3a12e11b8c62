# Short queries exhausted the node's heap

**Found by** model-run testers of queries and of resource limits. 60,000 rows joined to ten texts of 16 kB, or the pattern
`(((a{255}){255}){255}){255}`, caused an OutOfMemoryError in the compute node, which also hit other sessions' commits.

**Cause.** The local executor's budget counted rows and no bytes. Constant folding, function indexes and summaries evaluated
functions in the node with no bound either. The regular expression parser limited each repetition count, but not their product.

**Fix.** Vector builders and functions report allocations to the `AllocationBudget` of their thread. In the node, one run may
allocate an eighth of the heap, all runs a fifth, and one value 1/256. Beyond that the work moves to a query worker, whose own
budget gives 53200. Functions whose result can be far larger than their arguments check it as it grows. We found those by trying
them: splits, `array_to_string`, `format`, series, `string_agg`, `jsonb_pretty`, exponents in jsonb and arrays of `char(n)`.
A pattern may expand to 200,000 elements.

The first version still failed the original case with 53200, because the limit on the size of one array was checked before the
budget. Its test was too small to reach that limit.

The budget counts allocations, not live memory. A scan is refunded for values of up to 256 bytes after each chunk, so that
aggregates over millions of narrow rows stay local.

**Cost.** Queries that process more wide values than the budget run on the general executor. A series of more than about 4
million numerics needs a worker with more than the minimum heap. A tester found that for timestamps too, so DuckDB now generates
long ascending timestamp series with a fixed step in UTC.

**Tests.** `ExpressionLimitsTest` and `AllocationBudgetTest`.
