# Privilege functions ignored grants and revocations

**Found by** a model-run tester of clients.

**Symptoms.** In an open transaction, `has_table_privilege` stayed true after a revocation, so a view that it guarded kept showing rows. `pg_has_role` and `information_schema`
missed a membership from another node for up to 4 s. A session's temporary table was shown as a superuser's.

**Cause.** The system tables behind them read the snapshot's access lists and the node's cached roles, unlike the check of a statement.

**Fix.** They read the current roles and the head of the log. A temporary object belongs to its session's role. As in PostgreSQL, `pg_class` and all names are those of the snapshot;
the first version showed current names, which a model-run tester of the fix found.

**Not changed.** A superuser can read a view whose owner has lost `SELECT` on its table, which PostgreSQL refuses. That reveals nothing, and programs may rely on it.

**Cost.** Two storage requests for a statement that tests privileges or reads `information_schema`.

**Test.** `ConcurrentGrantTest`.
