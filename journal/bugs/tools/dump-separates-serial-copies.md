# A dump gives copies of a serial column equal values

**Found by** a model-run tester of the operator's tools.

**Symptom.** A table and its copy by `LIKE` or `CLONE` generated different ids before a dump, and the same ones after its restore.

**Cause.** Each column's default named its own sequence, and the dump set both to the position of the shared counter.

**Fix.** The catalog names the source's sequence for all serial columns of one counter, as PostgreSQL does after `LIKE`. That sequence lists `USAGE` for the roles that may insert into a trusted copy.

**Cost.** As in PostgreSQL, a dump of only the copy lacks the sequence of its default, and is restored without that default.

**Open.** Identity columns are still separated. PostgreSQL gives each its own sequence, so the copy would have to appear as a column with a default, which loses `GENERATED ALWAYS`. That was not implemented.

**Test.** `DumpTest.copiesOfASerialColumnStillShareItsValues`, and `cloneOfAnIdentityColumnStillSharesItsValues` for the open case.
