# An upsert gets 21000 for a key that an earlier source row has changed (open)

**Found by** a model-run review of the documents.

**Symptom.** An upsert changes the key of a row, and a later source row has the old key. PostgreSQL inserts that row. Wharf stores nothing, and reports 21000.

**Cause.** The plan joins all source rows to one snapshot, so the later row meets the old row too.

**Fix.** None was built. The source would have to run in rounds, as a batch does, with its volatile values kept between them. Which row of a repeated key wins is unspecified
for a table without `ORDER BY`, in PostgreSQL too.

**Cost.** None.

**Test.** `WriteKnownIssuesTest.upsertInsertsAKeyThatAnEarlierSourceRowHasChanged` is expected to fail.
