# After a dump to PostgreSQL, a temporary table decides a policy or a view

**Found by** model-run testers of access control and of the operator's tools.

**Symptom.** A tenant's temporary table replaced the lookup table of a function that a policy or a view calls. A view or generated column whose function was created under another search path returned other values.

**Cause.** The dump had a string body with a search path that lacked `pg_temp`, which PostgreSQL then searches first. A plain string body had no path at all. The first fix gave one only to the functions that a policy calls directly.

**Fix.** The path ends with `pg_temp`, and a `RETURN` or `BEGIN ATOMIC` body is dumped as such. `ImplicitOptions` follows calls through views and other functions. A string function gets its path if a policy or granted view reaches it, or if any stored definition does and its body may name an object.

**Cost.** In PostgreSQL, [a direct call](../tools/dump-changes-direct-call.md) of such a function uses its creator's path too, and is not inlined.

**Test.** `DumpTest.policiesIgnoreTemporaryTablesAndLaterColumns`, `viewsAndIndirectCallsIgnoreTemporaryTables` and `storedExpressionsKeepTheSearchPathsOfTheirFunctions`.
