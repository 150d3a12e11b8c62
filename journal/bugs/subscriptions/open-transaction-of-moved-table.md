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

Two more cases lost the transaction. A model-run developer found the second by reading the conditions of the first.

- On 18, the old publication was itself created during the backlog and set with `refresh = false`. The probe's first warning then came from before the creation. It now uses every warning. Before 18, [the slow search](slow-search-for-dropped-publication.md) tries each such transaction.
- On 17 and 18, the successor was created with its tables while the transaction was open, and the only old publication was dropped before `SET PUBLICATION`. Nothing was altered and one publication was absent, so neither search ran.
  The probe now runs whenever another publication is absent or recent. `test_decoding` follows only if the drop precedes the end of the switch.

Before 18, a transaction also lost its earlier rows if it spanned both the drop and one transaction that changed the successor's options and replaced all of its tables. That looks like a creation in the catalog, which did not count as an alteration.
Once the search runs, it now includes the transactions that were open at a creation. The test is `Postgres17SubscriptionTest.stopsAtATransactionThatIsOpenWhileItsSuccessorIsRedefined`.

Probing from the start of each range was rejected: after the drop, each transaction that overlaps another would need a range.

**Cost:** In these cases only, the publisher needs the plugin and a free slot, and decodes the backlog into temporary files once for each range. Each absent publication adds a probe for each range. Before 18, a transaction that spans both the creation and the drop now always stops the subscription; a cached publication sometimes sent it whole, and sometimes in part. Each older transaction adds a range. The slot does not advance until the switch has ended.

**Test:** `PublicationSwitchTest.keepsTransactionsThatAreOpenWhileTheirTableMovesFromADroppedPublication` and `appliesNoPartOfATransactionThatWritesBeforeAndAfterItsTableMoves`, and `keepsATransactionThatIsOpenWhileItsTableMovesBetweenTwoDroppedPublications`, on 17 and 18.
`keepsAnOpenTransactionOfADroppedPublicationThatWasSetWithoutARefresh` failed on 18 only with a write between the drops, and `keepsATransactionThatIsOpenWhileItsPublicationIsReplacedByANewOne` on both. `losesNoOpenTransactionAtRandomSwitches` takes its number of seeds from `-Dwharf.publicationSeedCount`.
`waitsUntilThePublisherAllowsTheTestDecodingPlugin` removes the plugin from `output_plugin_libraries`. It showed that this refusal has code 42501, which now gives the same error as a missing library.
