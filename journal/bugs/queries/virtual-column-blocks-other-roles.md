# A virtual column blocks the DDL of other roles

**Found by** a model-run tester of generated columns.

**Symptom.** A role without any grant created a temporary table with a `VIRTUAL` column. A superuser's `ADD VALUE` or `CREATE FUNCTION` was then 0A000, and `DROP SCHEMA ... CASCADE` was 2BP01.

**Cause.** The [check of redirected names](virtual-column-misses-redirected-name.md) covered all tables and ignored `CASCADE`, although a body in a string needs no privilege on the objects that it names.

**Fix.** `VirtualColumns.streamCheckedTables` selects the session's temporary tables, and the permanent tables of the user's roles or of the changed object's owner. Being a superuser adds only tables without a recorded owner.
A drop with `CASCADE` is not checked. The replacement of a function still considers all tables, as in earlier releases.

**Cost.** The other columns [keep stale values](virtual-column-keeps-stale-values.md), as in earlier releases. After `CASCADE` has dropped the helper of a checked column, creating it again needs `SET EXPRESSION` first.

**Test.** `StoredDefinitionTest.virtualColumnOfAnotherRoleOrSessionBlocksNoDdl` and `cascadeDropsTheHelperOfAVirtualColumn`, which replaces two cases that expected 2BP01. `temporaryVirtualColumnIsCheckedInItsSession` tests what stays refused.
