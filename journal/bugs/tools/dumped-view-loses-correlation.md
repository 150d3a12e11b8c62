# A dumped view loses a correlation after `SET SCHEMA`

**Found by** a model-run tester of stored definitions.

**Symptom.** A view read two tables named `prices`, and had both `prices.net` and `public.prices.net`. After `SET SCHEMA`, its subquery was dumped as `prices.net > prices.net`. The restore reported no error, and the view returned NULL instead of 5.

**Cause.** `ViewTexts` removed the schemas from column references without a test. Its alternative, distinct aliases, edited only references with a schema, so it failed its test beside a `prices.net`. It was not tried
if the other `prices` was an alias or a `WITH` table.

**Fix.** The text without schemas is used only if it binds to the stored view's plan. Otherwise each table gets its own alias, and the binder tells which `FROM` item each column, star and whole row refers to.
That text passes the same test. If it does not, the schemas stay, so that the restore reports the missing table.

Tests of the same kind found two more faults. A policy with `public.prices.net` lost its correlation or the schemas of its subquery's tables in a dump, even without DDL; `PolicyTexts` now makes the same test.
A `RETURN` body with such a reference failed with 42P01 after `SET SCHEMA`; it now qualifies columns as a view does.

**Cost.** `pg_get_viewdef` binds a view up to four more times for each renamed or moved table.

**Test.** `DumpTest.viewKeepsItsCorrelationAfterSetSchema`; `StoredDefinitionTest.viewTextKeepsItsReferencesAfterDdl`, `policyTextKeepsItsReferencesAfterDdl` and `returnBodyKeepsItsQualifiedColumnsAfterSetSchema`.
