# ADD PRIMARY KEY on spilled rows ended the last node

**Found by** a model-run tester of caches.

**Symptom.** A node with a heap of 512 MB had spilled 330 MB of unflushed rows. A new primary key on a long text column exhausted its heap.

**Cause.** The change of the key copied the keys of all chunks into the heap, and so did the search for duplicates. Neither was charged.

**Fix.** A spilled chunk keeps only the range of its new keys, and builds their index on demand. The indexes that a search holds count as rows that were read
back, so the statement gets 53000 beyond a quarter of the heap.

**Cost.** None.

**Test.** `MemoryChunkLimitTest.keyIndexesOfSpilledRowsAreRefusedBeyondTheirShare`.
