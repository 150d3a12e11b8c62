# `TABLESAMPLE` drew a new sample for each outer row

**Found by** a model-run tester of ad-hoc queries.

**Symptom.** In a correlated subquery or under `LATERAL`, two lookups of one key disagreed, and a cumulative count fell.

**Cause.** Without `REPEATABLE`, the clause was the filter `random() < fraction`, which ran again with its subquery. A volatile percentage was evaluated for each row.

**Fix.** The sample is a common table, which is computed once unless its percentage refers to the outer row. A volatile percentage is a subquery.

A random seed for the hash of `REPEATABLE` was rejected: without a primary key, equal rows would be chosen together.

**Cost.** The sampled rows are materialized, and a condition on them no longer skips files.

**Test.** The last section of `loader_sql.sql` in `DifferentialTest`.
