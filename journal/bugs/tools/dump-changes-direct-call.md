# After a dump, a direct call of a function reads another schema's table

**Found by** a model-run tester of the operator's tools.

**Symptom.** A string function that a view calls read `tenant.orders` under `search_path = tenant, public`, and `public.orders` after a restore.

**Cause.** The dump gives it `SET search_path`, so that [a temporary table cannot decide the view](../access-control/dump-lets-temporary-table-decide-policy.md). That option also governs direct calls.

**Fix.** The dumped path ends with `pg_wharf_caller_path`. Wharf then stores the function as it was in the source. PostgreSQL skips the name, and lets nobody create that schema.

**Open** for a restore into PostgreSQL, where a function has one path for all callers. Writing the option only for the functions of policies and granted views still failed the test of the direct call and the view there, and also failed `DumpTest.storedExpressionsKeepTheSearchPathsOfTheirFunctions`.

No dump of the same objects can keep both meanings. PostgreSQL resolves a string body at each call, with the function's option or else the session's path; a view has no `search_path` option. With `search_path = tenant, public`,
PostgreSQL 18 counted these rows:

| Function | Direct call | View |
|---|---|---|
| In Wharf | 2 | 1 |
| Without the option | 2 | 2 |
| Without it, beside an empty temporary table `orders` | 0 | 0 |
| With the option, beside that table | 1 | 1 |

Two meanings need a second function, or its body copied into each caller. The restored views and policies would then ignore a replacement of the user's function, such as one that withdraws access.
Of the two remaining forms, the dump has the safe one. Without the option, any reader decides what a policy or a granted view returns. With it, a direct call reads the creator's table, but only with the caller's
privileges and policies, and the option is visible in the dump.

**Cost.** None.

**Test.** `DumpTest.directCallKeepsTheCallersSearchPathInWharf`, and `directCallKeepsTheCallersSearchPathInPostgres`, which is expected to fail.
