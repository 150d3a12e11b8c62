# The cluster format refuses DDL that earlier releases run

**Found by** a model-run tester of recent fixes.

**Symptom.** Between the restart with the new release and `finalize-upgrade`, two kinds of statements that 13aa3cd3 and e86d9ad0 run are 55000:

- `CREATE TABLE AS` or a materialized view with an outer join and a column of a `NOT NULL` domain, even from the preserved input.
- A grouped view that passes a key or an aggregate to a SQL function with a subquery, such as `SELECT get_label(id), count(*) FROM loads GROUP BY id`.

**Cause.** Two checks of [the gate for stored definitions](stored-signature-of-new-release.md) are wider than the constructs that earlier releases lack. `DefinitionVersions.checkQueryColumns` did not test
whether the column is on a nullable side. `Aggregation.rewriteOverGroups` refuses each such call, also if its arguments are grouped.

**Fix.** A grouped call is refused only if it, or a computed part of an argument, is a key; `FormatGateTest` shows that. A column of a domain is refused only if `NullExtendedSymbols` finds that it may derive from a nullable input, a subquery or a recursive table.

That analysis let the NULLs of `lag`, `ROLLUP` and scalar subqueries pass, and no check covered `INSERT` or `UPDATE`. A model-run tester of the fix found that e86d9ad0 then refused each update of such a row with 23502.
So `TableWriter` now refuses each stored NULL in a column of a `NOT NULL` domain below format version 6, and `CREATE TABLE AS` has no other check.

A materialized view keeps the analysis, since the earlier release may refresh it. An input no longer counts as nullable if a `WHERE` or inner join condition of its query level rejects its NULLs.

**Cost.** Until finalization, a bulk write to a table with such a column runs on one node, because its parts have no catalog. A materialized view is still refused if only its data, `HAVING`, a subquery or an enclosing query
excludes the NULLs. No analysis can accept exactly the views that never have one.
A view that casts the NULL of an outer join to its domain is accepted: e86d9ad0 accepts that definition too, and reports 23502 for it whichever release has created it.

**Test.** `FormatGateTest.refusesStoredSignaturesAndLiteralsThatAnEarlierReleaseLacks`, and `ReleasedDataTest.acceptsDefinitionsOfTheEarlierReleaseBeforeFinalization`. `FormatGateTest.refusesAStoredNullInANotNullDomain` and `ReleasedDataTest.acceptsAFilteredDomainOfAnOuterJoinBeforeFinalization` cover the stored values.
`ReleasedDataTest.acceptsMaterializedViewsThatRemoveTheirNullsBeforeFinalization` is expected to fail for `HAVING`, a subquery and an enclosing query.
