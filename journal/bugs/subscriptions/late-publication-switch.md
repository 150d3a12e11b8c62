# Changes after SET or ADD PUBLICATION were skipped

**Found by** a model-run review of the fixes to subscriptions, before their release.

**Symptom:** Rows were missing without an error if the old publication was dropped right after `SET PUBLICATION` on PostgreSQL 18, or if they were written right after `ADD PUBLICATION ... WITH (copy_data = false)`.

**Cause:** The stream kept the previous publications up to the end of the publisher's log at the start of the next run, not at the statement. PostgreSQL 18 skips a dropped publication instead of failing.

**Fix:** The statement stores the position of a snapshot, at which the stream switches. If a previous publication is gone on PostgreSQL 18, the stream has both lists until then.

The same review suspected two more cases, which tests confirmed. A second `ADD PUBLICATION` moved a pending switch, and now keeps it; before PostgreSQL 18, the stream can then stop at the absent publication.
With `refresh = false` the position is unknown, so on PostgreSQL 18 the stream has both lists.

**Still open.** One switch is stored, so after two `SET PUBLICATION` statements during one backlog, the list between them never applies. Before PostgreSQL 18, `refresh = false` still switches late; only 18 runs in the tests.
A list of switches would fix the first. `SubscriptionIntegrityTest.appliesEachOfTwoReplacedPublications` is expected to fail.

**Cost:** A statement that adds a recent publication needs a temporary slot, and waits for the publisher's open write transactions.

**Test:** `SubscriptionIntegrityTest.switchesPublicationsAtTheStatement`, `keepsTheChangesBetweenTwoAddedPublications` and `keepsTheChangesAfterAPublicationIsSetWithoutARefresh`.
