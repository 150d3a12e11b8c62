# A table owner's code ran with another role's rights

**Found by** a model-run tester of access control, and a model-run review of the testers' finds.

**Symptom:** A default changed `search_path` for the superuser's next statement. After `OWNER TO`, and in a partition, defaults ran as a former or another owner.

**Cause:** Expressions could change the session, and owners were cached by table name.

**Fix:** The session isolates expressions, and takes the owner of the storage table from each transaction's catalog.

**Cost:** For a table without a key, that owner needs `SELECT` on the partitions.

**Test:** `SubscriptionIntegrityTest.writesAsTheCurrentOwnerOfTheTable` and `keepsTheSettingsThatADefaultChanges`.
