# A transaction that was open while its table moved was skipped

**Found by** a model-run developer, during [the previous fix](backlog-with-other-publications.md).

**Symptom:** A transaction wrote a table, which then moved to another publication. The old one was dropped before `SET PUBLICATION`. If a later transaction committed first, the rows were missing without an error. It was first seen with PostgreSQL 17, and 18 has it too.

**Cause:** Only the dropped publication has those changes. A stream with it fails at the later transaction before 18, and on 18 caches it as absent.

**Fix:** If a publication of a pending switch is absent and another was altered after its creation, `CommitInspector` lists the transactions that were open at that change, through the `test_decoding` plugin on a temporary copy of the slot.
Each of them begins a stream of its own. Before 18, no stream can send one that also has changes from after the drop. The subscription then stops if the remaining publications lack some of its earlier changes, and names the table to copy again.

Probing past each later transaction with pgoutput was rejected: it takes about a dozen streams for each, and nothing tells when the last older one has ended.

**Remaining limit:** The catalog shows no change of a publication that has been dropped since. The search therefore does not run for a move between two publications that are both gone.
`Postgres17SubscriptionTest.keepsATransactionThatIsOpenWhileItsTableMovesBetweenTwoDroppedPublications` is expected to fail.

**Cost:** In that case only, the publisher needs the plugin and a free slot, and decodes the backlog into temporary files once for each range. Each older transaction adds a range. The slot does not advance until the switch has ended.

**Test:** `PublicationSwitchTest.keepsTransactionsThatAreOpenWhileTheirTableMovesFromADroppedPublication` and `appliesNoPartOfATransactionThatWritesBeforeAndAfterItsTableMoves`, on 17 and 18.
