# A clone of a past version repeated its ids

**Found by** a model-run tester of the operator's tools.

**Symptom.** A column owned a stored sequence, as each serial column does after `pg_restore`. After `TRUNCATE ... RESTART IDENTITY`, a clone of the earlier version had 100 ids in 150 rows.

**Cause.** The clone's default named the source's sequence, which had been restarted. A serial column's counter is part of the past definition instead.

**Fix.** If such a sequence has been restarted since the past version, the clone gets its own, with the past options. Its counter is new and starts after the past one, so the clone's owner cannot move a counter to which `RESTORE TABLE` may return.

**Cost.** Other roles that insert into the clone need `USAGE` on the new sequence.

**Still open.** A clone follows each other reset of a sequence that it shares: a `setval` before a past clone, even of a serial column; a restart of a sequence that the source does not own; and a restart of a stored sequence after the clone was made. After `LIKE`, PostgreSQL's copy follows a restart too.

**Failed attempt.** A past clone advanced the shared sequence beyond its rows, as `RESTORE TABLE` does. Its ids were distinct, but the source's next id was 106 instead of 1, even after a rollback. A clone must not undo its source's reset.

**Test.** `RestoreCompletenessTest.pastCloneContinuesAnOwnedSequenceThatHasBeenRestarted`. `DumpTest.cloneOfARestoredTableContinuesAfterAResetOfItsSource` is expected to fail.
