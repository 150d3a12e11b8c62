# A dump gives copies of a serial column equal values

**Found by** a model-run tester of the operator's tools.

**Symptom.** A table and its copy by `LIKE` or `CLONE` generated different ids before a dump, and the same ones after its restore.

**Cause.** Each column's default names its own sequence, and the dump sets both to the position of the shared counter.

**Open.** Each table's own values stay unique. An explicit default on the source's sequence survives a dump. For identity columns, PostgreSQL 18 refuses each way to give two of them one sequence: the same `SEQUENCE NAME`, a default on an identity column, and `OWNED BY`.
After the restore, `ALTER TABLE copy ALTER id RESTART WITH 1000000000` gives an identity copy its own range. `DROP IDENTITY`, followed by `SET DEFAULT nextval('source_id_seq')`, shares the source's sequence again,
but accepts explicit values. Both survive the next dump.

**Failed attempt for serial columns.** Release 6df2cec6 showed the source's sequence in each copy's default. A dump of only the copy then lacked that sequence, until the catalog preferred the sequences of the tables that `pg_dump` had locked.
But the restored clone [repeated its own ids](dump-ties-clone-to-source.md) after a restart of its source, so both changes were undone.

**Rejected without a trial.** `pg_dump --table` would omit a shared sequence that no column owns. Interleaved sequences would change the source's `INCREMENT`. Sharing for `LIKE` alone, as in PostgreSQL, needs a stored mark that tells such a copy from a clone.

**Failed attempt for identity columns.** The catalog showed a clone's identity as a default on the source's sequence. The restored tables generated distinct values on both servers. But the restored clone accepted explicit values despite `GENERATED ALWAYS`,
and each client saw `is_identity = 'NO'` for a column that refuses them. That affects each such clone, so it was reverted. The locks cannot limit it to dumps, since `pg_dump` classifies the sequences before it locks.

**Why no dump keeps both properties.** The copies must generate distinct values, and a reset of one must not affect the other. A dump restores into PostgreSQL too, so it has only these forms:

| Form | Loses |
|---|---|
| One sequence, whoever owns it | A restart or `setval` for one table applies to both. An identity column cannot have this form |
| Two sequences with overlapping values | Distinct values. This is today's form, and that of 13aa3cd3, whose dump also sets each sequence to the same position |
| Two sequences with disjoint values, by their bounds or increments | The source's own definition: each copy takes a part of its range, or changes its `INCREMENT`. `pg_dump` reads the same catalog as other clients, so they would all see options that the live sequence does not have |

Sharing that a restart ends has no form in PostgreSQL's DDL.

**Test.** `DumpTest.cloneStillSharesTheValuesOfItsSource` and `likeCopyStillSharesTheValuesOfItsSource` are expected to fail; `copyWithADefaultOnTheSequenceOfItsSourceStillSharesItsValues` covers the workaround.
