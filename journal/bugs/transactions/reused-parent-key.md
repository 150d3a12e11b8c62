# A reused parent key skipped the action of a concurrent child

**Found by** two model-run testers, of concurrency and of schema objects.

**Symptom.** A transaction renumbered keys, or deleted a parent and inserted its key again. A concurrent child then belonged to the other parent. With a deferred key, a bulk `DELETE` got 23503 instead of cascading.

**Cause.** The commit claimed only its net difference. The catch-up relied on a failing check to run an action, and that check was deferred.

**Fix.** `StepKeys` records what the net difference hides, where each write ends: reused and renumbered parent keys, and the keys of deleted staged rows. The commit claims them, and a rebase compares them with
the concurrent rows. A catch-up checks a key with an action at once.

**Cost.** A write of a parent after a delete looks up its new keys. Over 8,192 keys take a Bloom filter of 7 MB, whose false matches cause a catch-up; they are frequent beyond 6 million keys.

**Test.** `TransientKeyTest` compares each result of seeded jobs with a serial run.
