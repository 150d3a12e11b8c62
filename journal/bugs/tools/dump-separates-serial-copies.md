# A dump gives copies of a serial column equal values

**Found by** a model-run tester of the operator's tools.

**Symptom.** A table and its copy by `LIKE` or `CLONE` generated different ids before a dump, and the same ones after its restore.

**Cause.** Each column's default named its own sequence, and the dump set both to the position of the shared counter.

**Fix.** The catalog names the source's sequence for all serial columns of one counter, as PostgreSQL does after `LIKE`. That sequence lists `USAGE` for the roles that may insert into a trusted copy.

**Second fix.** A dump of only the copy then lacked the sequence of its default. All sequences of one counter are equivalent, so the catalog may name any. It now prefers those of the tables that the transaction has locked,
since `pg_dump` locks exactly the tables that it selects before it reads their defaults. A default that falls back through `to_regclass` was rejected: in PostgreSQL, it would repeat values after a rename of the source.

**Cost.** The text of a copy's default depends on `LOCK TABLE`. `pg_dump` reads the grants before it locks, so in a dump of two copies without their source, the shared sequence lacks `USAGE` for the second one's inserters.
A restored copy has an ordinary default, and as in PostgreSQL, a dump of only that table lacks its sequence.

**Open.** Identity columns are still separated. PostgreSQL 18 refuses each way to give two of them one sequence: the same `SEQUENCE NAME`, a default on an identity column, and `OWNED BY`. So no dump that it accepts can keep both the sharing and the definitions.

**Failed attempt.** The catalog showed a clone's identity as a default on the source's sequence. The restored tables generated distinct values on both servers. But the restored clone accepted explicit values despite `GENERATED ALWAYS`,
and each client saw `is_identity = 'NO'` for a column that refuses them. That affects each such clone, so it was reverted. The locks cannot limit it to dumps, since `pg_dump` classifies the sequences before it locks.

**Test.** `DumpTest.copiesOfASerialColumnStillShareItsValues` and `dumpOfSomeCopiesOfASerialColumnHasTheirGenerator`, and `cloneOfAnIdentityColumnStillSharesItsValues` for the open case.
