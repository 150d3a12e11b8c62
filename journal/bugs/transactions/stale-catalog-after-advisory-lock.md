# The catalogs missed a table that an earlier holder of an advisory lock had created

**Found by** a model-run tester of the core.

**Symptom.** A transaction writes, and then takes an advisory lock. `pg_tables`, `information_schema` and `to_regclass` lacked a table that committed before the lock, without 40001.

**Cause.** `StaleTables` compared only the relations of the old snapshot, and checked only reads of tables.

**Fix.** It also compares the permanent schemas and relations. If they differ, a read of a system relation that describes them is 40001. Other sessions' temporary tables do not count.

**Test.** `LockTest.catalogReadAfterAdvisoryLockFailsIfItWouldMissEarlierHolder`.
