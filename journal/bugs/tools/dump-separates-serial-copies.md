# A dump gives copies of a serial column equal values

**Found by** a model-run tester of the operator's tools.

**Symptom.** A table and its copy by `LIKE` or `CLONE` generated different ids before a dump, and the same ones after its restore.

**Cause.** Each column's default named its own sequence, and the dump set both to the position of the shared counter.

**Fix.** The catalog names the source's sequence for all serial columns of one counter, as PostgreSQL does after `LIKE`. That sequence lists `USAGE` for the roles that may insert into a trusted copy.

**Second fix.** A dump of only the copy then lacked the sequence of its default. All sequences of one counter are equivalent, so the catalog may name any. It now prefers those of the tables that the transaction has locked,
since `pg_dump` locks exactly the tables that it selects before it reads their defaults. A default that falls back through `to_regclass` was rejected: in PostgreSQL, it would repeat values after a rename of the source.

**Cost.** The text of a copy's default depends on `LOCK TABLE`. `pg_dump` reads the grants before it locks, so in a dump of two copies without their source, the shared sequence lacks `USAGE` for the second one's inserters.
A restored copy has an ordinary default, and as in PostgreSQL, a dump of only that table lacks its sequence.

**Open.** Identity columns are still separated. PostgreSQL gives each its own sequence, so the copy would have to appear as a column with a default, which loses `GENERATED ALWAYS`. That was not implemented.

**Test.** `DumpTest.copiesOfASerialColumnStillShareItsValues` and `dumpOfSomeCopiesOfASerialColumnHasTheirGenerator`, and `cloneOfAnIdentityColumnStillSharesItsValues` for the open case.
