# READ ONLY and savepoints differed from PostgreSQL

**Found by** a model-run tester of transactions.

**Symptoms.** A READ ONLY transaction could not write a temporary table. `SET TRANSACTION READ ONLY` outlasted its savepoint, and `READ WRITE` was
accepted inside one.

**Cause.** The checks ignored the table and the savepoints.

**Fix.** They follow PostgreSQL's rules.

**Cost.** None.

**Test.** `RequestStateTest`.
