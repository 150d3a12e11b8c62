# A column created from COALESCE with NULL loses its scale

**Found by** a comparison with PostgreSQL. It is open.

**Symptoms.** `CREATE TABLE AS SELECT coalesce(amount, NULL)` of a `numeric(10,2)` makes a `numeric` column, and `numeric(10,2)` in PostgreSQL.
The copied values are equal. A later insert of 1.23456 is not rounded to 1.23.

**Likely cause.** PostgreSQL takes the type from the simplified plan, which no longer has the NULL. Wharf takes it from the bound expression.

**Attempts.** None so far. A cast of the column avoids the difference.

**Test.** `QueryKnownIssuesTest.keepsScaleOfCoalesceWithNullInNewTable` is expected to fail.
