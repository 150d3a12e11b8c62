# CREATE TABLE AS loses a domain

**Found by** a model-run tester of clients.

**Symptom.** The new column has the base type, so it accepts invalid values and lacks the domain's default.

**Cause.** `CreateBinder` takes the types of the query's outputs, which have no domain.

**Fix.** None yet. `DeclaredTypes` could trace an output to its column. That was not tried: the write would then refuse the NULLs of an outer join for a `NOT NULL` domain, which PostgreSQL stores.

**Test.** `createTableAsKeepsDomain` in `SchemaKnownIssuesTest`, expected to fail.
