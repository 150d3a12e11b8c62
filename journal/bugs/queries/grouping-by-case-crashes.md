# GROUP BY on a CASE wrote to wrong addresses

**Found by** the developer, from DuckDB's commit 743a53e210f, which no release has. `SELECT CASE WHEN ... THEN 'x' ELSE kind END, count(*), sum(id) ... GROUP BY 1`
crashed the heavy worker 3 times in 140 runs on 2.2 million rows. We saw no wrong answer, but one results if the wrong address is mapped.

**Cause.** With a single key that is a dictionary vector, DuckDB remembers the upper 32 bits of its groups' addresses. A chunk in which the key is a constant
overwrites them. A CASE yields both kinds of chunk if its branch follows the order of the rows.

**Fix.** A second, constant key disables that path, in GROUP BY, grouping sets and DISTINCT ON. `unnest` also yields both kinds, so only a column that comes directly
from a scan is exempt. `greatest(key)` would not do, because a function of a dictionary is a dictionary. In plain DuckDB with a fragmented address space, both runs without the
key crashed, and both with it passed. The aggregations that DuckDB itself creates for correlated subqueries are not covered; we have no failing query for them.

**Cost.** Such an aggregation hashes each row's key instead of each dictionary entry.

**Test.** `DictionaryColumnTest.groupsByKeyThatIsConstantInSomeChunks`. The fault depends on addresses, so it checks the plan too.
