# CREATE TABLE AS loses a domain

**Found by** a model-run tester of clients.

**Symptom.** The new column had the base type, so it accepted invalid values and lacked the domain's default. So did those of `SELECT INTO`, views and materialized views.

**Cause.** `CreateBinder` took the types of the query's outputs, which have no domain.

**Fix.** `DerivedDomains` gives each expression PostgreSQL's domain, and fields and bound queries carry it. It reads the syntax, because a cast to the base type leaves no node in the plan.
An outer join can yield NULL in a `NOT NULL` domain, which PostgreSQL stores. So the new relation's rows are not tested, and an update or rewrite tests only the values that it assigns.

A model-run tester of this fix found two regressions, which are fixed:
- A later `INSERT`, `MERGE` or `SET name = name` refused such a NULL, because each written value was tested. `DomainTests` now exempts, for each `MERGE` clause and each side of an upsert, the unassigned columns and a NULL that has exactly the column's domain. Other values are still tested, and so is each value of a statement that reads a past version, which may precede a constraint. A column of a `VALUES` list is exempt only if it has the domain in all rows.
- `DROP DOMAIN ... CASCADE` was 0A000 for the new table. `TypeCascades` now drops the columns of a dropped type, also for `DROP TYPE` and `DROP SCHEMA`.

**Cost.** Existing tables keep their base types. `CREATE OR REPLACE VIEW` cannot change a column's domain, as in PostgreSQL.

**Test.** `domain_types.sql` of `DifferentialTest`, and `UserObjectSemanticsTest`.
