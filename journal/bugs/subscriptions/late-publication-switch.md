# Changes after SET or ADD PUBLICATION were skipped

**Found by** a model-run review of the fixes to subscriptions, before their release.

**Symptom:** Rows were missing without an error if the old publication was dropped right after `SET PUBLICATION` on PostgreSQL 18, or if they were written right after `ADD PUBLICATION ... WITH (copy_data = false)`.

**Cause:** The stream kept the previous publications up to the end of the publisher's log at the start of the next run, not at the statement. PostgreSQL 18 skips a dropped publication instead of failing.

**Fix:** The statement stores the position of a snapshot, at which the stream switches. If a previous publication is gone on PostgreSQL 18, the stream has both lists until then.

The same review suspected more cases, which tests confirmed. With `refresh = false` the position is unknown, so on PostgreSQL 18 the stream has both lists, also if a `REFRESH PUBLICATION` follows.
Storing one switch was not enough: a second statement during a backlog moved it, and the list between the two never applied. Each statement now appends a `PublicationSwitch`, and the stream passes them in order.

**Still open.** Before PostgreSQL 18, `refresh = false` still switches late. There a stream with both lists would stop for good at a change from before the publication. Only 18 runs in the tests, so this has no test.

**Cost:** A statement that adds a recent publication needs a temporary slot, and waits for the publisher's open write transactions.

**Test:** `SubscriptionIntegrityTest.switchesPublicationsAtTheStatement`, `keepsTheChangesBetweenTwoAddedPublications`, `appliesEachOfSeveralReplacedPublications` and `keepsTheChangesAfterAPublicationIsSetWithoutARefresh`.
