# Large array parameters took gigabytes in a query worker

**Found by** a model-run tester of SQL. `unnest($1, $2)` of 80,000 elements took 2.5 GB, outside any limit. With 400,000 it did not finish. The developer found the same
for `= ANY ($1)`.

**Cause.** Each element was printed as a cast, which DuckDB parses and binds.

**Fix.** An array of over 1,000 elements is the result of a Java call. Two arrays of 400,000 integers then took 330 MB. An IN list of over 10,000 constants, other than jsonb or arrays, is a binary
search in Java, as is one of over 100 after an OR. DuckDB pushes that call below no projection, so `InListPlacement` allows it only in an uncorrelated condition without subqueries directly
above scans and their inner joins, or in an output that no condition reads.

**Regression.** The first version printed the list only above a fallible computed column. A model-run tester of the fixes showed that the call then no longer guarded the argument
of `unnest` or a join key, whose error revealed a hidden row, and that a view's whole join ran before it.

**Still open.** Elsewhere the list is printed. It takes about 15 kB for each item, and after an OR each row is compared with each item.

**Cost.** Such a list no longer skips row groups, though it still skips files.

**Test.** `PrintedConstantTest`, `QuadraticPlanTest.appliesLongListBelowJoin`. `QueryKnownIssuesTest.searchesLongListAfterOrAboveOuterJoin` covers an outer join.
`PlannerKnownIssuesTest.searchesALongListAfterOrAboveASubquery` is expected to fail.
