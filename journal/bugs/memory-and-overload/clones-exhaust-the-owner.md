# Clones of a table with many deleted rows exhaust the owner's heap

**Found by** a model-run tester of nodes.

**Symptom.** With every 13th of 20 million rows deleted, an owner with a heap of 1 GiB exits at about the 170th clone, at 41% of its heap by its own count.

**Cause.** Nothing limits the deletion masks of a running owner. Each clone also retains about as many bytes again that the node does not count.
The suspicion is that its file descriptors keep the whole log entry in the heap.

**Fix.** Clones [share their masks](../../memory-pool.md), descriptors are copied out of their log entry, and `OwnedStateLimit` refuses the commits that do not fit.

**Tests.** `FollowerHeapTest.ownerBoundsItsDeletionMasks`, `StateMemoryTest`.
