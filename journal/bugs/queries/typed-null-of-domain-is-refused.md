# Two forms refuse a NULL that has a `NOT NULL` domain as its type

**Found by** a model-run tester of recent fixes.

**Symptom.** A scalar subquery without a row yields a NULL of its column's domain, which PostgreSQL stores. Wharf gives 23502 if it is cast to that domain, or if another row of the `VALUES` list lacks the domain.

**Cause.** `InsertBinder` derived one domain for all rows of a column, and a cast tested its operand even if that had the domain.

**Fix.** A cast to the operand's own domain tests nothing, unless the statement reads a past version. If one row of a `VALUES` list has the column's domain, `InsertBinder.convertToDomain` casts the others to it.

**Test.** `domain_types.sql` in `DifferentialTest`.
