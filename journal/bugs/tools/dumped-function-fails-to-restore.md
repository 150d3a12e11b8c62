# A dumped function fails to restore

**Found by** a model-run tester of the operator's tools.

**Symptom.** A `RETURN` body that called a renamed function was a syntax error. A body that grouped by a primary key was 42803.

**Cause.** The call got an alias with its old name, which `RETURN` does not accept. `pg_depend` had no row from the function to the key, so the dump created the function first.

**Fix.** `ViewTexts` adds no alias to a body of one expression. A function depends on the keys that it groups by, and a view's rule, not the view, on its functions, so that `pg_dump` can postpone both.

**Cost.** A read of `pg_depend` binds each function whose body has `GROUP`.

**Test.** `DumpTest.returnBodyCallsARenamedFunction` and `functionThatGroupsByAPrimaryKeyFollowsThatKey`.
