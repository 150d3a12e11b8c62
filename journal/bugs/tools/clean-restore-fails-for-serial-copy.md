# pg_restore --clean fails for a copy of a serial column

**Found by** a model-run tester of dumps.

**Symptom.** Over a database with a `LIKE` or `CLONE` copy of a serial column, `pg_restore --clean` fails with "cannot drop sequence". With `--single-transaction` it restores nothing.

**Cause.** Since [copies share their values in a dump](dump-separates-serial-copies.md), the copy's default names the source's sequence, but the catalog still lists its own. `pg_dump` drops that sequence without dropping the default first, which Wharf refuses.

**Fix.** `pg_depend` lists both sequences for the default, so `pg_dump` drops and sets it in separate statements. A dump of only the copy therefore restores its rows too.

**Still open.** That fix helps only with `--if-exists`. `DROP DEFAULT` removes a serial column's sequence if its counter is shared, so a plain `DROP SEQUENCE` then finds none. Keeping that sequence would give its owner unchecked access to the shared counter, and has not been tried. Release e86d9ad0 fails in the same way.

**Test.** `DumpTest.cleanRestoreReplacesCopiesOfASerialColumn`; without `--if-exists`, `RestoreKnownIssuesTest.cleanRestoreReplacesACopyOfASerialColumn`.
