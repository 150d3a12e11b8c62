# move-data skips a paused node, which then keeps a lease that it cannot use

**Found by** a model-run tester of the operator's tools.

**Symptom.** The node rejoined as `up`, refused every login with 55000, and made a database unwritable once it got its lease.

**Cause.** The command checked only the nodes that were up, and a node checked its bucket only before its warm-up.

**Fix.** The command checks evicted nodes too. Each node also checks for an attached bucket after its registration and every 10 s, and shuts down if it lacks that one.

**Cost.** An evicted node that has exited needs `--ignore-node`. Each node on storage nodes reads one more object every 10 s.

**Test.** `SplitStoreTest.movesNothingThatAnEvictedNodeCouldNotRead`.
