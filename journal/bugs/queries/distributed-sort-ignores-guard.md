# A distributed write failed on rows that its join removed

**Found by** a model-run tester of transactions.

**Symptoms.** An `INSERT` from `LEFT JOIN (SELECT amount / quantity ...) ON ... AND quantity <> 0` succeeded in a group of one node, and got 22012 in a larger one.

**Cause.** The stage that sorts a join's input stores its computed columns for every row, also for those that the join then removes.

**Fix.** After a data exception in a distributed write, the statement runs on its own node, and that run's outcome counts. Copying the guard into the stage was rejected, because
the join's key can be the guard too.

**Cost.** Such a write loses its other nodes, and a true data exception is reported only when the second run reaches it.

**Test.** `DistributedWriteTest.ignoresErrorOfRowThatTheJoinRemoves`.
