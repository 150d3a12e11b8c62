# Clones of a table with many deleted rows exhaust the owner's heap

**Found by** a model-run tester of nodes. This bug is open.

**Symptom.** With every 13th of 20 million rows deleted, an owner with a heap of 1 GiB exits at about the 170th clone, at 41% of its heap by its own count.

**Cause.** Nothing limits the deletion masks of a running owner. Each clone also retains about as many bytes again that the node does not count.
The suspicion is that its file descriptors keep the whole log entry in the heap.

**Attempts.** None.

**Test.** `FollowerHeapTest.ownerBoundsItsDeletionMasks` shows the missing limit, and is expected to fail.
