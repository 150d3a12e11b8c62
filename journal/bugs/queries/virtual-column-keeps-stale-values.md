# A virtual column keeps stale values after DDL that is not checked

**Found by** a model-run tester of generated columns. **Open.**

**Symptom.** A `VIRTUAL` column differs from its expression:

- Its table is not [among the checked ones](virtual-column-blocks-other-roles.md), and `ADD VALUE` changes its result, or DDL redirects a name in a string body.
- A string body compares enum values, and `RENAME VALUE` and `ADD VALUE` move a label.
- A string body has a `regclass` literal, and another table takes that name. The tester saw the same with a parameter default.
- An overload commits while the transaction that adds the column is open, or [the reverse](virtual-column-misses-redirected-name.md).

**Cause.** The values are stored, and a string body has no dependencies. `VirtualColumns.describeInputs` omits the order of labels, and `mayChangeColumns` ignores tables.

**Failed attempt.** Checking all tables closed the first case, but let any role block a superuser's DDL, and was withdrawn.
No fix of the other cases was tried. Comparing the labels would make each `ADD VALUE` a rewrite or an error, and checking tables would bind virtual columns in all DDL. Computing the column at each read would fix all cases.

**Repair.** `ALTER TABLE ... ALTER ... SET EXPRESSION` with the same expression.

**Test.** `QueryKnownIssuesTest.virtualColumnFollowsDdlOnTheNamesOfItsBody` and `newOverloadConflictsWithANewVirtualColumn` are expected to fail.
