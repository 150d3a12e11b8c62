# An unrelated function blocks RENAME VALUE

**Found by** a model-run tester of the fixes to access control, before a release had the bug.

**Symptom.** `ALTER TYPE ... RENAME VALUE` was 0A000 if any `RETURN` body had the label as a text.

**Cause.** The check read the literals of all functions.

**Fix.** A resolved body counts only if it names the type, or calls a function that does.

**Cost.** None.

**Test.** `FunctionBodyTest.textInAnUnrelatedFunctionAllowsRenamingALabel`.
