# Changes after SET or ADD PUBLICATION were skipped

**Found by** a model-run review of the fixes to subscriptions, before their release.

**Symptom:** Rows were missing without an error if the old publication was dropped right after `SET PUBLICATION` on PostgreSQL 18, or if they were written right after `ADD PUBLICATION ... WITH (copy_data = false)`.

**Cause:** The stream kept the previous publications up to the end of the publisher's log at the start of the next run, not at the statement. PostgreSQL 18 skips a dropped publication instead of failing.

**Fix:** The statement stores the position of a snapshot, at which the stream switches. If a previous publication is gone on PostgreSQL 18, the stream has both lists until then.

The same review suspected more cases, which tests confirmed. With `refresh = false` the position is unknown, so on PostgreSQL 18 the stream has both lists, also if a `REFRESH PUBLICATION` follows.
Storing one switch was not enough: a second statement during a backlog moved it, and the list between the two never applied. Each statement now appends a `PublicationSwitch`, and the stream passes them in order.

Before PostgreSQL 18, a stream with both lists fails at a change from before one of the publications, so `refresh = false` still switched late and skipped changes.
`PublicationProbe` now does what 18 does: it opens streams that confirm nothing, finds the ranges of the backlog in which each publication exists, and the subscription applies one range at a time.
The switch ends after the transactions that were open at the start of the run, since one of them may be older than the publication.
Connecting during the statement was rejected: `refresh = false` must work without the publisher, and before the publication exists.

**Cost:** A statement that adds a recent publication needs a temporary slot, and waits for the publisher's open write transactions. Before 18, a switch decodes its backlog once more for each recent publication,
and opens some dozen short streams to find a creation. If an added publication is absent by then, a failure says nothing about earlier changes, so that search takes some streams for each transaction.

**Test:** `SubscriptionIntegrityTest.switchesPublicationsAtTheStatement`, `keepsTheChangesBetweenTwoAddedPublications`, `appliesEachOfSeveralReplacedPublications` and `keepsTheChangesAfterAPublicationIsSetWithoutARefresh`. `Postgres17SubscriptionTest` covers the earlier releases.
