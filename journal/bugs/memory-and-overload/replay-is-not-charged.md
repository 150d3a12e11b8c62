# One query of a past version ended a small node

**Found by** a model-run developer, from a tester's lead.

**Symptom.** A table had 600 MB of unflushed rows on an owner with a large heap, and was then dropped. `SELECT count(*) ... FOR SYSTEM_TIME AS OF` ended another group's node of 512 MB with `OutOfMemoryError`.

**Cause.** The checkpoint of a past version was charged to the memory pool, but not the replay of the log after it.
Followers checked their limit only after a whole entry, whose commits can each copy 32 MiB of unflushed rows. That did not end a node in two runs.

**Fix.** Both act between the commits of an entry, once those have added 16 MiB. A past version is charged, and spills its rows if the pool cannot hold them. A follower spills or refuses as it does between entries.

**Cost.** A follower refuses an entry that passes its limit even if a later commit of that entry is a flush. It resumes at a checkpoint that fits.

**Test.** `LargeEntryReplayTest`.
