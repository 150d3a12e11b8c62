# ORDER BY with LIMIT over an outer join returned NULLs for matched rows

**Found by** a model-run tester of queries on files. `shipments LEFT JOIN invoices ... ORDER BY amount DESC LIMIT 1000` returned
NULL amounts although every shipment had an invoice, and a DELETE on that subquery removed 1,000 rows instead of none.

**Cause.** DuckDB's rule `top_n` filters the scan of the first sort key by the heap's current bound, also on the nullable side of
an outer join. The partners of skipped rows were padded with NULLs, which sort first.

**Fix.** The first key of every ORDER BY is printed as `greatest(key)`. In DuckDB 2.0.0, `TopN::PushdownDynamicFilters` traces the
key with `PushdownJoinFilterExpression`, which accepts only columns and integer casts, and no nested type. So no plan gets the
filter. We first disabled the whole rule, but then every `ORDER BY ... LIMIT` sorts, and may spill, its whole input.

**Cost.** A top-N on the general executor reads all row groups that its conditions leave.

**Test.** `DifferentialTest.generatedStatementsOnLargeTablesMatchPostgres`.
