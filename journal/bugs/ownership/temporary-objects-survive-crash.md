# Temporary objects survived their node's crash

**Found by** a model-run tester of operations.

**Symptom.** DROP TABLE was 2BP01 because of the view of a dead session.

**Cause.** Only a later session with temporary objects, on the same node id and database, dropped them.

**Fix.** The schema name holds the process token of its registration. Twice a second, the owner drops the schemas of processes that have stopped, been replaced or been removed, have
refused connections for 2.5 s, or have been silent for 10 minutes. The first fix ignored the last two, and a model-run tester of it found that DROP stayed blocked while the
node was down. In those cases the session may be alive, and its next statement could reach a permanent table of the same name. So a session that has committed a
temporary schema, and binds a statement without it, ends with 57P01.

**Cost.** A scan of schema names in memory. Sessions with temporary tables end if a firewall rejects their node's peers and cuts off its storage for 3 s.

**Tests.** `TemporaryObjectsTest`, `DroppedTemporarySchemaTest`.
