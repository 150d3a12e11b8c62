# A backup had roles and snapshots of different times

**Found by** model-run testers of the engine and of the tools.

**Symptoms.** While a session repeated `CREATE ROLE ...; INSERT ...`, a backup had roles without their rows. With `ALTER DATABASE ... SET`, it had rows without their setting.
Old grants and new memberships let a role read tables that it could never read.

**Cause.** After three passes, the backup accepted a policy that was newer than its snapshots. Settings were read before the snapshot, and left no trace in the policy.

**Fix.** Every transaction leaves its id in the policy. If that still changes after the third pass, the backup reads only the settings and the last version of each log between two equal
reads of the policy, and then copies those versions.

**Failed attempt.** Advancing each snapshot to its last decision on roles missed separate statements that depend on each other's order.

**Cost.** Only such backups do more work. One fails if roles change without a pause for a minute, or if the versions are collected during three attempts to copy them.

**Test.** The three tests of `BackupTest` from `holdsWholeQueryStringsThatCommitAfterEachSnapshot`.
