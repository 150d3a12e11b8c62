# The check of the publisher's log needs a free slot and temporary files

**Found by** a model-run tester of subscriptions. It is open.

**Symptom:** Each retry fails with 53400 until the publisher's limit is raised. No change is lost.

- All replication slots are in use, and the connection ends just after a transaction that was open during `ALTER PUBLICATION`.
- Publications are replaced and dropped during a backlog whose text, including that of unpublished tables, exceeds `temp_file_limit`.

**Cause:** `CommitInspector` decodes a temporary copy of the slot with `test_decoding`. PostgreSQL stores the function's whole result before the query filters it.

**Rejected fixes:** Skipping the check after such an error would again [skip transactions](open-transaction-of-moved-table.md) or [accept a reverted publisher](reconnect-reports-reversion.md). Only a privileged role can raise `temp_file_limit`.
Decoding in parts, or through a stream, would bound the files, and has not been tried. The manual's error table has the remedies.

**Test:** `PublicationSwitchTest.verifiesTheLastTransactionWithoutAFreeSlot` and `replacesDroppedPublicationsWithinTheTemporaryFileLimit` are expected to fail.
