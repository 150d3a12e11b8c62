# An idle node erased its group's record of written tables

**Found by** `CacheWarmingTest`, which failed once in CI.

**Symptom.** A node with an empty cache did not load a table's key index at its start, although its group had written that table.

**Cause.** The previous node had warmed its caches from the record, and so had a working set, but had written nothing. After 5 s it saved that as its usage. The test usually killed it sooner.

**Fix.** A node saves its usage only once that differs from what it has loaded.

**Cost.** None is known.

**Test.** `CacheWarmingTest` now stops the idle node once, which saves its usage, so it fails without the fix in each run.
