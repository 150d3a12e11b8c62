# Temporary objects survived their node's crash

**Found by** a model-run tester of operations.

**Symptom.** DROP TABLE was 2BP01 because of the view of a dead session.

**Cause.** Only a later session with temporary objects, on the same node id and database, dropped them.

**Fix.** The schema name holds the process token of its registration. Every 2 s, the owner drops the schemas of processes that have stopped, been replaced or been removed. An eviction is not
enough: the session may be alive, and its next statement could then reach a permanent table of the same name.

**Cost.** A scan of schema names in memory. The objects of a node that never returns stay until its record is removed.

**Tests.** `TemporaryObjectsTest`.
