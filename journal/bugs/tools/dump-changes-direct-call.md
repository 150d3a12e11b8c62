# After a dump, a direct call of a function reads another schema's table

**Found by** a model-run tester of the operator's tools.

**Symptom.** A string function that a view calls read `tenant.orders` under `search_path = tenant, public`, and `public.orders` after a restore.

**Cause.** The dump gives it `SET search_path`, so that [a temporary table cannot decide the view](../access-control/dump-lets-temporary-table-decide-policy.md). That option also governs direct calls.

**Fix.** The dumped path ends with `pg_wharf_caller_path`. Wharf then stores the function as it was in the source. PostgreSQL skips the name, and lets nobody create that schema.

**Open** for a restore into PostgreSQL, where a function has one path for all callers. Writing the option only for the functions of policies and granted views still failed the test of the direct call and the view there, and also failed `DumpTest.storedExpressionsKeepTheSearchPathsOfTheirFunctions`. Two paths need a second function in the dump.

**Cost.** None.

**Test.** `DumpTest.directCallKeepsTheCallersSearchPathInWharf`, and `directCallKeepsTheCallersSearchPathInPostgres`, which is expected to fail.
