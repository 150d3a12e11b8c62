# After corruption, a node took the initial shard map for its own

**Found by** a model-run tester of storage.

**Symptom.** Two of the three original nodes had been replaced. The third discarded its corrupt records, never rejoined, and gave starting processes a map of nodes that no longer existed.

**Cause.** Rows without a map counted as format 1, whose conversion stores the initial map. A router with a map asked only that map's nodes for a newer one.

**Fix.** Only rows with a replica's state are converted. A router asks the configured nodes too. A node that discards its records while running keeps its last map in memory, since its configuration may predate its peers.

**Test.** `DiskDamageTest.rejoinsAfterCorruptionWhenBothOriginalPeersWereReplaced`.
