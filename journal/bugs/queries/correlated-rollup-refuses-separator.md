# A correlated ROLLUP refused a constant separator

**Found by** a model-run tester of plans. `string_agg(code, ',')` with `ROLLUP` over a correlated top-N failed with 0A000.

**Cause.** The grouping sets share an input with ties as a common table. That stored the separator too, and DuckDB requires a constant.

**Fix.** `MaterializedSubplan` keeps the constants of a subplan's top projection above the scan of the common table. It has no cost.

**Test.** `uncorrelated_inputs.sql`, which `shared_subqueries.sql` of `DifferentialTest` includes.
