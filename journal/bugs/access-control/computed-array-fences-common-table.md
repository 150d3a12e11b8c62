# A lookup fails on another row if a WITH table compares with a computed array

**Found by** a model-run tester of access control. Open. It is a regression from the fix in `oversized-column-reveals-hidden-row.md`: b697452f answers the lookup. PostgreSQL 18 fails too.

**Symptom.** A filtering view has a `WITH` table that is `MATERIALIZED` or read twice, with the column `CASE WHEN team = ANY (string_to_array(current_setting('app.teams'), ',')) THEN 10 / quantity END`.
A key lookup fails with 22012 from another visible row, although the setting has one element.

**Cause.** `DeferredColumnSizes` counts each computed array as oversized, and hoisting does not enter `WITH` tables, so the view is fenced.

**Open.** No fix was tried. A smaller count would restore the leak, because the reader chooses the array's length. A fix must check that length in each execution, in the constants query of `BarrierFences`.

**Test.** `QueryKnownIssuesTest.lookupInACommonTableWithAComputedArraySkipsOtherRows` is expected to fail.
