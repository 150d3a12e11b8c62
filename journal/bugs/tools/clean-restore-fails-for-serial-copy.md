# pg_restore --clean fails for a copy of a serial column

**Found by** a model-run tester of dumps.

**Symptom.** Over a database with a `LIKE` or `CLONE` copy of a serial column, `pg_restore --clean` fails with "cannot drop sequence". With `--single-transaction` it restores nothing.

**Cause.** Since [copies share their values in a dump](dump-separates-serial-copies.md), the copy's default names the source's sequence, but the catalog still lists its own. `pg_dump` drops that sequence without dropping the default first, which Wharf refuses.

**Fix.** `pg_depend` lists both sequences for the default, so `pg_dump` drops and sets it in separate statements. A dump of only the copy therefore restores its rows too. The default has since [returned to its own sequence](dump-ties-clone-to-source.md), which needs only the second fix.

**Second fix.** That helped only with `--if-exists`, because `DROP DEFAULT` removed a serial column's sequence if its counter was shared. It was 2BP01 if a third table used that sequence.
The sequence now remains as a stored one on the same counter, and `setval` counts it as a sharer. An unused one does not block `setval` on the original, which works after a copy's `DROP DEFAULT` as before.

**Still open.** A stored sequence is not checked against a grant on the source. So if a grantee's copy shares the counter with another owner, the sequence is still dropped, as is that of a temporary copy.

**Failed attempt.** That sequence got a new counter above the reserved values. A model-run review showed that it repeated the ids of inserts between the DDL and its commit: 1,001 rows had 532 ids.
A conflict with those inserts would not cover direct calls of `nextval`, so the attempt was undone. No release has it.

**Rejected without a trial.** The source's stored sequence could keep its counter if the copy were checked against the sequence's owning table. After `OWNED BY NONE`, and on each node of an earlier release, nothing would check it,
so a [revoked role could exhaust the sequence](../access-control/revoked-role-advances-serial.md) again.

**Still open.** A model-run tester of the second found a new refusal: once the original's default was set again, the unused sequence of a former copy made `setval` 0A000. Neither stored sequence is then known to be the original.

**Failed attempt.** A stored sequence that a definition uses counted as the original, and the unused ones followed its `setval`. A model-run tester showed that the original may serve only direct calls of `nextval`, while a default uses the copy's sequence.
`setval` on the copy then reset the original: 100 rows had 50 ids. The attempt was undone, and no release has it. An exact rule needs the sequence's origin, which is not stored.

**Test.** `DumpTest.cleanRestoreReplacesCopiesOfASerialColumn`; `SequenceTest.sequenceOfASharedCounterOutlastsItsDefault`, `setvalOfACopyDoesNotResetTheOriginal` and `sequenceThatIsSharedByAGrantIsDroppedWithItsDefault`.
`QueryKnownIssuesTest.sequenceThatAGranteesCopySharesOutlastsItsDefault` and `SequenceKnownIssuesTest.setsASequenceThatOnlyAFormerCopyShares` are expected to fail.
