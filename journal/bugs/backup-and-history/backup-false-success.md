# Backups succeeded but did not restore what they promised

**Found by** a model-run tester of operations. The last two rows were found while fixing the others.

| Symptom | Cause | Fix |
|---|---|---|
| A backup could not be restored | It reused any file that the location listed | It reads each reused file, and replaces a damaged one |
| A backup with a clock a year ahead stayed the newest | Names came from the clock alone | A name is reserved at the start, above all earlier ones |
| A database that was dropped during the backup returned open to all | The policy was read after the snapshots | A database that is dropped by the end is omitted |
| A backup just after an upgrade had no owners or grants | They moved from the policy to the log after the snapshot | The snapshots are taken again if the policy has changed, up to three times. After that, the lists that left the policy are kept |
| A missing entry or root silently shortened the log | A replay stops at a gap | The backup fails if an entry or checkpoint is listed behind the head |
| A damaged counter got a valid checksum | It was copied unread | It is decoded first |

Comparing only the sizes of reused files would be cheaper, but misses changed bytes.

**Cost.** An incremental backup reads from the location every file that it needs.

**Test.** `BackupTest`.
