# COPY fails for a table with only generated columns

**Found by** a model-run developer, while testing dumps.

**Symptom.** `COPY FROM` fails, so the restore of a dump reports an error and leaves the table empty.

**Cause.** `CopyBinder.listColumnNames` returns an empty list, which stands for all columns.

**Fix.** None yet. It needs rows without columns in both directions of `COPY`, which was not tried.

**Test.** `copiesIntoTableWithOnlyGeneratedColumns` in `SchemaKnownIssuesTest`, expected to fail.
