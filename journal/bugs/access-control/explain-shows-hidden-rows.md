# EXPLAIN showed counts of the rows that a view hides

**Found by** a model-run review of the journal, which [admitted it](../../evaluation-order.md).

**Cause.** EXPLAIN printed the segments that a scan reads, the rows of each operator and the chosen executor for every role. With
a condition on a view, these tell which hidden rows match.

**Fix.** Unless the role may read all relations below the views itself, it gets only the logical plan, the count of result rows
and the time. Response times can still depend on hidden rows, as in PostgreSQL.

**Cost.** Such a role sees no operator measurements.

**Test.** `ViewExplainTest`.
