# RESTORE TABLE repeats ids, or leaves a default without its sequence

**Found by** model-run testers of the operator's tools and of schema objects.

**Symptom.** After `TRUNCATE ... RESTART IDENTITY` and a restore, an owned sequence started at 1. A restored serial went back below the values of another table. A default named a dropped sequence.

**Cause.** The restore copied the past counters of identities, kept the current ones of stored sequences, and did not look at defaults.

**Fix.** `RestoredTables` keeps the counter that is further ahead. `PastReferences` recreates dropped sequences, maps those of restored tables, and refuses the rest.

**Cost.** A restore reads two counters for each restarted sequence.

**Test.** `RestoreCompletenessTest`.
