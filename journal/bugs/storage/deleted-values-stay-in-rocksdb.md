# Deleted values stayed in a storage node's files without a time bound

**Found by** a model-run review of the manual's admitted limits.

**Symptom.** After `VACUUM FULL` and the retention, erased values were still in `records/`.

**Cause.** RocksDB rewrites a table only when new writes need it, and a blob file only among the oldest 1%. It keeps four old logs for recycling, and a recycled log keeps the old bytes after its end. Nothing deleted `records.corrupt`.

**Fix.** `ContentEraser` runs every 11 hours, by the time of a marker file, so restarts do not postpone it. It truncates the obsolete logs, compacts the content, and rewrites the blob files that predate its last pass. Two passes, and so 24 hours, remove a value.

**Failed attempt.** At first a new database had no marker, so its first check ran a pass. With the short intervals of the tests, that sometimes emptied the log that a fault test was about to corrupt.

**Rejected.** Rewriting all blob files in each pass would copy the whole retained log, most of which is deleted within minutes. Switching off the recycling would make every commit's sync change file metadata.

**Cost.** Twice a day, a node rewrites its values under 4 KiB and its older inline values, and commits wait for two small flushes.

**Tests.** `ContentErasureTest`.
