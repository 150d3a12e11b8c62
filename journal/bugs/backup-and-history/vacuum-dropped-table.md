# VACUUM FULL failed if a table was dropped meanwhile

**Found by** a model-run tester of operations.

**Symptom.** 42P01, and the remaining tables were not rewritten.

**Cause.** It listed the tables once, and handled only 40001.

**Fix.** After an error, it skips the table if that is gone.

**Cost.** None.

**Tests.** `ConcurrentVacuumTest`.
