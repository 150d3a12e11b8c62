# Garbage collection stalled, fell behind, or filled the heap

**Found by** model-run reviews of the journal and of the fix for abandoned uploads, and then shown in-process.

| Symptom | Cause | Fix |
|---|---|---|
| One failed listing ended the round of every database | The check for new uploads ran outside the handler of a database's failures | It runs inside |
| The files of a failed bulk write stayed for an hour in an idle database | That check began at the head, but a key holds the version at which its writer started | It begins at the oldest pinned version |
| Old log entries accumulated with many busy databases | Each database appends concurrently, but all shared 8 deletes in flight | After a slow round, twice as many logs are trimmed at once |
| The keys of dead objects grew with the retention | Each stayed in a map until its deletion, and a full listing held all keys | Both are bounded by 1/32 of the heap |

A key that is listed again would wait for a second retention, so storage would grow without bound. Its mark is therefore moved to the floor if the object was dead there, as after a restart.
A fixed high concurrency was rejected, since its bursts would delay commits in clusters that do not need it.

**Cost.** An idle database with an old open snapshot gets a round in each retention period. Over the budget, rounds repeat the full listing and load the floor's checkpoint.

**Tests.** `CollectionProgressTest`.
