# COPY fails for a table with only generated columns

**Found by** a model-run developer, while testing dumps.

**Symptom.** `COPY FROM` fails, so the restore of a dump reports an error and leaves the table empty.

**Cause.** `CopyBinder.listColumnNames` returns an empty list, which stands for all columns.

**Fix.** An empty list now means no columns, in both directions. `COPY TO` wrote the generated values, and writes empty lines now, as PostgreSQL does.

**Cost.** An earlier dump of such a table has values in its lines, which must be emptied before the restore.

**Test.** `copy.sql` of `DifferentialTest`.
