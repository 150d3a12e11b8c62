# jsonb operators ignored statement_timeout

**Found by** a model-run tester of variants of earlier bugs.

**Symptoms.** `@>` on two arrays of 300,000 elements used a core for minutes, also after a timeout and `pg_terminate_backend`.

**Cause.** Functions are cancelled between calls, and this call takes quadratic time. So did `?|`, `?&` and `-` with a long list of keys.

**Fix.** Containment, a JSON path and the search of an array for a jsonb value check the cancellation at each scan of the value. The key operators use hash sets.

**Cost.** Not measured.

**Test.** `JsonTimeoutTest`.
