# After a dump to PostgreSQL, a temporary table decides a policy

**Found by** a model-run tester of access control.

**Symptom.** A tenant's temporary table replaced the lookup table of a policy's function.

**Cause.** The dump had a string body with a search path that lacked `pg_temp`, which PostgreSQL then searches first. A plain string body had no path at all.

**Fix.** The path ends with `pg_temp`, a function that a policy calls has one too, and a `RETURN` or `BEGIN ATOMIC` body is dumped as such.

**Cost.** After a restore, a direct call of a policy's string function uses its creator's path too.

**Test.** `DumpTest.policiesIgnoreTemporaryTablesAndLaterColumns`.
