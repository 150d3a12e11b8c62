# A renamed function loses its qualified parameters

**Found by** a model-run tester of the fixes to access control.

**Symptom.** After `ALTER FUNCTION f RENAME TO g`, a `RETURN` or `BEGIN ATOMIC` body that writes a parameter as `f.value` is 42P01. PostgreSQL keeps it working.

**Cause.** Each call qualifies the parameters with the function's current name.

**Fix.** Open; nothing was tried. The resolved body would have to store such a reference by position.

**Cost.** None.

**Test.** `RenamedFunctionKnownIssueTest`.
