# ADD CHECK failed with the error of an older check

**Found by** a model-run tester of schema objects.

**Symptom.** `ADD CHECK` got 23514 from a check with `now()` that the rows no longer satisfied.

**Cause.** The rewrite inserted all rows with all checks.

**Fix.** A rewrite tests the new checks, and those on a changed or generated column.

**Cost.** None.

**Test.** `ConstraintConflictTest.rewriteTestsOnlyNewAndAffectedChecks`.
