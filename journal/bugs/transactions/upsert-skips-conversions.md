# An upsert skipped the conversion errors of conflicting rows

**Found by** a model-run tester.

**Symptoms.** `INSERT ... SELECT ... ON CONFLICT` succeeded although a conflicting row had a value that was too long or out of range. PostgreSQL gives 22001 or 22003.

**Cause.** The local executor computes a column only for the rows that need it. The general executor did the same for divisions and casts of text, in its [second run](../queries/projection-fails-before-join.md).

**Fix.** `InsertBinder` adds a condition that reads each computed column of a conflicting row, as it does for `CHECK` constraints.

**Cost.** Those columns are computed for conflicting rows too. With the local executor disabled, an upsert of 2,000 rows with 300 computed columns took 0.8 s instead of 0.25 s.

**Test.** `upsert_conversions.sql` of `DifferentialTest`.
