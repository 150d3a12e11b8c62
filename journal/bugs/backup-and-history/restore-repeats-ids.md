# RESTORE TABLE repeats ids, or leaves a default without its sequence

**Found by** model-run testers of the operator's tools and of schema objects.

**Symptom.** After `TRUNCATE ... RESTART IDENTITY` and a restore, an owned sequence started at 1. A restored serial went back below the values of another table. A default named a dropped sequence. After the first fix, ids still repeated after a `setval` to a lower value, or from a node's block of a restarted counter, and a recreated `OWNED BY` sequence got a second one that was behind it.

**Cause.** The restore copied the past counters of identities, kept the current ones of stored sequences, and did not look at defaults. `setval` keeps the id of its counter, the reserved state hides lower blocks, and sequences were matched only by id.

**Fix.** `RestoredTables` keeps the counter that is further ahead. `PastReferences` recreates dropped sequences, maps those of restored tables, reuses a recreated one of the same name and column, and refuses the rest. `RestoredGenerators` then advances a counter that was set or replaced beyond the restored values and its predecessor, and makes each node discard its block. It advances in place, because a new counter would separate the table from its clones.

**Cost.** A restore reads two counters for each restarted sequence. After a `setval` or restart, it also reads the column in the files whose statistics allow a larger value. A rollback does not undo the advance.

**Test.** `RestoreCompletenessTest`.
