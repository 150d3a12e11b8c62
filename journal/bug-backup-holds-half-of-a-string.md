# A backup held half of a query string

**Found by** a model-run tester of the engine.

**Symptoms.** While a session repeated `CREATE ROLE ...; INSERT ...`, a backup had roles without their rows. With `ALTER DATABASE ... SET`, it had rows without their setting.

**Cause.** After three passes, the backup accepted a policy that was newer than its snapshots. Settings were read before the snapshot, and left no trace in the policy.

**Fix.** The policy lists each database's last applied decision among its 64 recent changes. If it still changes after the third pass, the backup reads it together
with all settings, and copies each database that lacks a decision again, at that decision's version. Failing the backup instead would have made one impossible while roles keep changing.

**Limit.** A decision is missed if 64 other changes of roles follow it within the third pass. Later decisions of one database count as one.

**Cost.** Only such backups do more work. One fails if settings change without a pause for 30 s.

**Test.** `BackupTest.holdsWholeQueryStringsThatCommitAfterEachSnapshot` and `holdsTheSettingOfAQueryStringThatCommitsAfterTheRootIsRead`.
