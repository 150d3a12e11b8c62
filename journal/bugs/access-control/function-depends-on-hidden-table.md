# A function depends on a table that its creator cannot name

**Found by** a model-run tester of the fixes to access control, before a release had the bug.

**Symptom.** A role without `USAGE` on a schema created a `RETURN` function over one of its tables. The table's owner then could not change a column's type, or drop the table without `CASCADE`.

**Cause.** Privileges were checked only at a call, which sufficed while a function had no dependencies.

**Fix.** As in PostgreSQL, the creator needs `USAGE` on the schemas of what the body names.

**Cost.** None.

**Test.** `FunctionBodyTest.bodyNeedsUsageOnTheSchemasThatItNames`.
