# A transaction that was open while its table moved was skipped

**Found by** a model-run developer, during [the previous fix](backlog-with-other-publications.md).

**Symptom:** A transaction wrote a table, which then moved to another publication. The old one was dropped before `SET PUBLICATION`. If a later transaction committed first, the rows were missing without an error. It was first seen with PostgreSQL 17, and 18 has it too.

**Cause:** Only the dropped publication has those changes. A stream with it fails at the later transaction before 18, and on 18 caches it as absent.

**Fix:** If a publication of a pending switch is absent and another was altered after its creation, `CommitInspector` lists the transactions that were open at that change, through the `test_decoding` plugin on a temporary copy of the slot.
Each of them begins a stream of its own. Before 18, no stream can send one that also has changes from after the drop. The subscription then stops if the remaining publications lack some of its earlier changes, and names the table to copy again.

Probing past each later transaction with pgoutput was rejected: it takes about a dozen streams for each, and nothing tells when the last older one has ended.

The catalog shows no change of a publication that has been dropped since, so a move between two publications that are both gone still lost the transaction, on 17 and 18.
If two are absent, `PublicationProbe.listDropPositions` now finds the first change for which a stream lacks each of them, from the context of its error or warning. The transactions that were open there also begin streams.
That probe starts at the slot, or at the last passed switch if that is later, because the publication may be younger than the slot's position. The switch's position is an option of the definition, which earlier releases preserve.

**Still open:** If the table's old publication was itself created during the backlog and set with `refresh = false`, no position is known at which it existed. The probe then finds a change from before its creation, and the transaction is skipped, on 17 and 18.
Starting at the last passed switch was tried, and covers only a switch with a refresh. Before 18, locating the creation takes [the slow search](slow-search-for-dropped-publication.md) for each range, unless its result is stored.
`PublicationSwitchTest.keepsAnOpenTransactionOfADroppedPublicationThatWasSetWithoutARefresh` is expected to fail.

**Cost:** In these cases only, the publisher needs the plugin and a free slot, and decodes the backlog into temporary files once for each range. Two absent publications add a probe each for each range. Each older transaction adds a range. The slot does not advance until the switch has ended.

**Test:** `PublicationSwitchTest.keepsTransactionsThatAreOpenWhileTheirTableMovesFromADroppedPublication` and `appliesNoPartOfATransactionThatWritesBeforeAndAfterItsTableMoves`, and `keepsATransactionThatIsOpenWhileItsTableMovesBetweenTwoDroppedPublications`, on 17 and 18.
`waitsUntilThePublisherAllowsTheTestDecodingPlugin` removes the plugin from `output_plugin_libraries`. It showed that this refusal has code 42501, which now gives the same error as a missing library.
