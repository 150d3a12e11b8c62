# A backup held erased rows

**Found by** a model-run tester of operations.

**Symptom.** After DELETE, VACUUM FULL, backup and restore, AS OF returned the erased row.

**Cause.** A backup copied the last checkpoint and the log after it.

**Fix.** It writes a new checkpoint of its snapshot, and copies no log.

**Cost.** Unflushed rows are copied by each backup.

**Tests.** `BackupTest.holdsNoVersionBeforeItsSnapshot`.
