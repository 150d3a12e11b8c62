# A block of bulk DELETEs never committed beside ingest

**Found by** a model-run tester of resource exhaustion.

**Symptoms.** Eight DELETEs on 8 million rows got 40001 after 30 rounds, although no row conflicted.

**Cause.** The owner needs all delete files of a commit in its cache, which evicted the first to load the last.

**Fix.** A request keeps its decoded files until it is answered.

**Cost.** While a commit waits, its files can exceed the cache's share of the heap.

**Test.** `DeleteFileCacheTest.keepsRetainedFilesBeyondCapacity`.
