# NULLIF of varchar and char(n) had the wrong type

**Found by** a model-run tester.

**Symptoms.** The result was `text` without trailing spaces. In PostgreSQL it is `bpchar`, which shows them and ignores them in comparisons.

**Cause.** The binder converted the operand of the `bpchar` equality to `text`.

**Fix.** The result is `bpchar`. Since that type is stored without trailing spaces, `TrailingSpaces` keeps them where a query only returns the value.
`CREATE TABLE AS` still makes a `text` column, because a table cannot have a `bpchar` one. All other pairs of string, number and time types that PostgreSQL accepts had its type and values.

**Failed attempt.** Keeping the spaces in the arguments of `concat` and `LIKE` made them differ from the same expression in `GROUP BY`, which gave 42803.

**Limit.** The spaces are still lost if the value is formatted, pattern matched, sorted, grouped or in a set operation, and in `RETURNING`.

**Cost.** A view that an earlier version created has a `text` column there, so `CREATE OR REPLACE VIEW` needs a cast to `text`.

**Tests.** `nullif_types.sql` of `DifferentialTest`. `QueryKnownIssuesTest.formatsTrailingSpacesOfNullIfWithChar` is expected to fail.
