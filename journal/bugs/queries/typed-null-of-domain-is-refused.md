# Two forms refuse a NULL that has a `NOT NULL` domain as its type

**Found by** a model-run tester of recent fixes.

**Symptom.** A scalar subquery without a row yields a NULL of its column's domain, which PostgreSQL stores. Wharf gives 23502 if it is cast to that domain, or if another row of the `VALUES` list lacks the domain.

**Cause.** `InsertBinder` derives one domain for all rows of a column. The cast probably tests the value again; that was not traced.

**Fix.** None was tried.

**Test.** `UserObjectKnownIssuesTest.insertsANullThatHasTheDomainAsItsType` is expected to fail.
