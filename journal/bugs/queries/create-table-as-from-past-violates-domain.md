# CREATE TABLE AS from a past version stores values that violate their domain

**Found by** a model-run tester of recent fixes.

**Symptom.** After a column was dropped and its domain got a constraint, `CREATE TABLE AS SELECT ... AS OF` copied the old values into a column of that domain.

**Cause.** `CreateBinder` skipped all domain tests, since the query's values have the domain as their type. A value of a past version may precede a constraint.

**Fix.** The values are tested if the statement reads a past version, as those of `INSERT` are. A cast to the base type copies them untested.

**Test.** `UserObjectSemanticsTest.valueOfAPastVersionIsTestedAgainstItsDomain`.

**Regression.** A model-run tester of the fix found that the statement refused, with 23502, the NULLs of an outer join, `lag` or `ROLLUP` in a `NOT NULL` domain, even from a current table.
Testing only values that are not NULL copied a past NULL that precedes the domain's `NOT NULL`. A model-run tester of the operator's tools found that `pg_restore` then fails.
So a NULL is tested if its domain has a constraint that it lacks in a version that the statement reads. In that case, the NULL of an outer join is refused too.
`QueryKnownIssuesTest.createTableAsFromAPastVersionKeepsTheNullOfAnOuterJoin` shows the regression, and `UserObjectSemanticsTest.pastNullIsTestedOnlyIfItsDomainHasANewConstraint` the past NULL.
