# CREATE TABLE AS from a past version stores values that violate their domain

**Found by** a model-run tester of recent fixes.

**Symptom.** After a column was dropped and its domain got a constraint, `CREATE TABLE AS SELECT ... AS OF` copied the old values into a column of that domain.

**Cause.** `CreateBinder` skipped all domain tests, since the query's values have the domain as their type. A value of a past version may precede a constraint.

**Fix.** The values are tested if the statement reads a past version, as those of `INSERT` are. A cast to the base type copies them untested.

**Test.** `UserObjectSemanticsTest.valueOfAPastVersionIsTestedAgainstItsDomain`.

**Regression.** A model-run tester of the fix found that the statement refused, with 23502, the NULLs of an outer join, `lag` or `ROLLUP` in a `NOT NULL` domain, even from a current table.
It now tests only values that are not NULL. So it also copies a past NULL that precedes the domain's `NOT NULL`, as earlier releases do.
`QueryKnownIssuesTest.createTableAsFromAPastVersionKeepsTheNullOfAnOuterJoin` shows the regression.
