# `ADD COLUMN` breaks a view with a whole-row reference

**Found by** a model-run tester of the operator's tools.

**Symptom.** `SELECT to_jsonb(t) FROM t GROUP BY t.id` failed with 42803, and did not restore from a dump. Beside a star, the restored row lacked the added column.

**Cause.** The whole row has the current columns, but the primary key covered only those of the view's creation. The dump hid later columns in a subquery.

**Fix.** The key covers the current columns. The dump uses column aliases for an item with a whole-row reference. `pg_get_viewdef` still returns the stored text of a view that cannot be bound: an error would fail the whole dump, whereas the restore reports that one view.

**Cost.** None.

**Test.** `DumpTest.wholeRowOfAGroupedViewHasAddedColumns` and `wholeRowBesideAStarHasTheCurrentColumns`.
