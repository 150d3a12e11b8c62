# A view's cast or division fails on a guarded row

**Found by** a model-run tester of analytics.

**Symptom.** 22P02 or 22012 despite a guard in `CASE`, `AND` or `OR`: on the general executor, if a correlated subquery reads the column, and on both, if another branch of `UNION ALL` has a constant.

**Cause.** By the tester's reading, `ProjectionSplitter.isMovable` ignores the deferred columns that an assignment reads, and `UnionDeferral.staysInBranches` takes a projected constant for a stored column.

**Fix.** None yet. No change was tried.

**Test.** `guardsViewColumnInCorrelatedSubquery`, `guardsViewColumnInUnionWithConstant` in `SchemaKnownIssuesTest`, expected to fail.
