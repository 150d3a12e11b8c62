# search_path did not skip schemas without USAGE

Found by a model-run tester of SQL. With `search_path = private, public`, a role without `USAGE` on `private` got 42501 for a table that both schemas had, could not create a table, and
saw `private` as its `current_schema()`.

**Cause.** The binder resolved names before any privilege was checked.

**Fix.** The session removes such schemas from the path. A node's copy of the grants can be 4 s old, and skipping a schema by mistake would silently select another table. So a skip that
precedes a usable schema is confirmed in storage. A skip at the end of the path is confirmed only if binding fails.

**Cost.** A session whose path has an unusable schema before another makes two storage requests for each binding. Confirming every skip was rejected, since revoking `USAGE` on `public` is common.

**Test.** `SearchPathAccessTest`.
