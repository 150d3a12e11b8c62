# pg_restore --clean fails for a copy of a serial column

**Found by** a model-run tester of dumps.

**Symptom.** Over a database with a `LIKE` or `CLONE` copy of a serial column, `pg_restore --clean` fails with "cannot drop sequence". With `--single-transaction` it restores nothing.

**Cause.** Since [copies share their values in a dump](dump-separates-serial-copies.md), the copy's default names the source's sequence, but the catalog still lists its own. `pg_dump` drops that sequence without dropping the default first, which Wharf refuses.

**Still open.** No fix has been tried.

**Test.** `RestoreKnownIssuesTest.cleanRestoreReplacesACopyOfASerialColumn`.
