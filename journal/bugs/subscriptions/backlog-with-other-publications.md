# A backlog was decoded with publications that it never had

**Found by** a model-run tester of connectors, and a model-run review of [the previous fix](late-publication-switch.md).

**Symptom:** Rows were missing without an error after a table had moved to an existing publication, or after a switch to `publish_via_partition_root`.
A switch to another column list stopped the subscription for good with 0A000.

**Cause:** A statement stored its position only if it added a recently created publication, although an old one can get a table at any time.
A refresh removed the partitions while the backlog still named them. A stream with both lists fails where their columns differ.
PostgreSQL 18 only warns of a dropped or renamed publication, so the stream passed changes that its successor had.

**Fix:** One rule: a transaction is decoded with the publications that applied at its commit.

- Each change of the list with a refresh stores its position, whatever the age of the publications.
- A table that its parent or partitions supersede stays subscribed until the last switch, and the changes of both apply in order.
- Where both lists apply and conflict, `PublicationProbe` gives each transaction to the list that yields more of its changes.
- Without a pending switch, an absent publication stops the subscription on 18 too. Before 18, so does a transaction that neither list can decode.
- A switch without a position waits for open transactions on 18 too.

The new tests also showed a false "the publisher has returned to an earlier state". The publisher caches publications, so whether it sends a transaction that was open while they changed depends on where the stream began.
A commit during a switch now stores no transaction that the next stream must repeat.
`ALTER SUBSCRIPTION` could also fail with 40001 when the worker had just passed a switch; it now reads the definition again.

A transaction that was open while its table moved had [a cause of its own](open-transaction-of-moved-table.md).

**Cost:** Each such statement needs a temporary slot and waits for the publisher's open write transactions. A backlog with several publications is decoded once more.
Lists that differ in both columns and row filters can need new streams for each transaction. During a switch, only the positions show a reverted publisher.

**Test:** `PublicationSwitchTest`, which `Postgres17SubscriptionTest` repeats on 17. `losesNoChangeAtRandomSwitches` takes its number of seeds from `-Dwharf.publicationSeedCount`.
