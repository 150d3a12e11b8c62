# Dropping a partition's default or key has no effect

**Found by** a model-run tester of clients.

**Symptom.** `DROP DEFAULT` and `DROP CONSTRAINT` of the primary key succeeded on a partition, and changed nothing.

**Cause.** Both belong to the partitioned table. They were skipped for `pg_restore --clean`.

**Fix.** Dropping the key is 42P16, as in PostgreSQL, and dropping the default 0A000, like any default of a partition's own. Only the forms of `pg_restore` are skipped with a notice: a key with `ONLY`, and a `nextval` default. The first fix required `ONLY` for the default too, and a model-run tester found that `pg_restore --clean` then failed for a partition that owns a sequence.

**Cost.** A partition keeps a `nextval` default after `DROP DEFAULT`.

**Test.** `StoredDefinitionTest.partitionCannotDropTheDefaultOrKeyOfItsTable`; `DumpTest.cleanRestoreReplacesAPartitionThatOwnsASequence`.
