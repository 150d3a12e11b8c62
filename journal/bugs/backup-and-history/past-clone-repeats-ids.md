# A clone of a past version repeated its ids

**Found by** a model-run tester of the operator's tools.

**Symptom.** A column owned a stored sequence, as each serial column does after `pg_restore`. After `TRUNCATE ... RESTART IDENTITY`, a clone of the earlier version had 100 ids in 150 rows.

**Cause.** The clone's default named the source's sequence, which had been restarted. A serial column's counter is part of the past definition instead.

**Fix.** If such a sequence has been restarted since the past version, the clone gets its own, with the past options. Its counter is new and starts after the past one, so the clone's owner cannot move a counter to which `RESTORE TABLE` may return.

**Cost.** Other roles that insert into the clone need `USAGE` on the new sequence.

**Failed attempt.** A clone also followed a `setval` after its version, even of a serial column, and a restart of a sequence that the source does not own. So a past clone advanced the shared sequence beyond its rows, as `RESTORE TABLE` does.
Its ids were distinct, but the source's next id was 106 instead of 1, even after a rollback. A clone must not undo its source's reset.

**Second fix.** If the sequence has ever been set, or has been restarted since the version, `PastCloneGenerators` compares it with the cloned values. If it is behind them, the clone gets its own generator, and the source's stays where it is.
If it has passed them, they still share it. A node may then hold a block of earlier values, so all nodes discard their blocks, provided that the role may use the sequence.

**Cost of the second fix.** A past clone reads each counter, and scans the id column of a sequence that has been set. A counter does not record when that happened. So an explicit id above such a sequence also separates the clone,
and the discarded blocks leave a gap in the source's ids. Discarding waits like `setval`, and is 57P03 if a node neither responds nor is evicted.

**A third fix, which was undone.** A model-run tester of the second found that the clone of a role without `USAGE` still repeated ids: 110 rows had 107. Its statement discards no blocks, and a node's block straddled the cloned values.
For such a role, 40fb9a8c compared the cloned values with the sequence's state at its last reset, and gave the clone its own sequence if they followed it. Another model-run tester found that the forward `setval` of any restored dump then separated such a clone,
which reused 10 of 10 ids of its source. That is far more common than a backward reset, so the case stays open: `SequenceKnownIssuesTest.pastCloneOfAReaderSkipsTheBlocksThatNodesReservedAfterAReset` is expected to fail.

**Still open.** A clone follows a later reset of a sequence that its default names, as PostgreSQL's copy does after `LIKE`. The default is then the same as one that a user wrote, and for that one the reset must apply.
Only the `CLONE` statement can tell them apart, and each of its choices breaks something that works:

| The clone's default names | Result |
|---|---|
| A sequence with a new counter | Both tables generate the same values |
| Its own sequence on the source's counter, as a serial copy has after `SET DEFAULT` | `setval` on the source becomes 0A000, and a dump [separates them](../tools/dump-separates-serial-copies.md) |
| The source's sequence, with a stored mark that makes a restart separate them | A new stored format. It would not cover `setval`, which changes no definition |

**Test.** `RestoreCompletenessTest.pastCloneContinuesAnOwnedSequenceThatHasBeenRestarted`, `pastCloneSkipsItsValuesAfterAReset`, `pastCloneOfAReaderKeepsASequenceThatWasSetForward` and `pastCloneSkipsTheBlocksThatNodesReservedAfterAReset`;
`DumpTest.pastCloneOfARestoredTableContinuesAfterASetvalOfItsSource`. `DumpTest.cloneOfARestoredTableContinuesAfterAResetOfItsSource` is expected to fail.
