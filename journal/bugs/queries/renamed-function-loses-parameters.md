# A renamed function loses its qualified parameters

**Found by** a model-run tester of the fixes to access control.

**Symptom.** After `ALTER FUNCTION f RENAME TO g`, a `RETURN` or `BEGIN ATOMIC` body that writes a parameter as `f.value` is 42P01. PostgreSQL keeps it working.

**Cause.** Each call qualifies the parameters with the function's current name.

**Fix.** `FunctionRenaming` rewrites these qualifiers, and checks that the body binds to the same plan. Storing `$1` at creation was rejected: it changes the names of a subquery's outputs, and does nothing for existing functions.

**Cost.** A function that is broken already works again once it has its old name, and can then be renamed.

**Test.** `function_calls.sql` of `DifferentialTest`, and `UserObjectSemanticsTest.definitionOfRenamedFunctionHasNewQualifier`.
