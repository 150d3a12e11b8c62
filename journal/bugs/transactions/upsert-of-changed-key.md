# An upsert gets 21000 for a key that an earlier source row has changed

**Found by** a model-run review of the documents.

**Symptom.** An upsert changes the key of a row, and a later source row has the old key. PostgreSQL inserts that row. Wharf stores nothing, and reports 21000.

**Cause.** The plan joins all source rows to one snapshot, so the later row meets the old row too.

**Fix.** If `SET` may change the arbiter's key, `VacatedKeys` computes the new key first. A window finds the first source row that moves each target row, and the later ones lose their conflict. This needs no rounds,
because a source row that meets a moved or inserted row is 21000 in PostgreSQL too.

**Limit.** A key that changes only through a generated column is not recognized, and still gets 21000.

**Cost.** Such an upsert of several rows is neither a point write nor a key join. It evaluates the new key and `WHERE` for the later rows too.

**Test.** The differential script `row_order.sql`. `QueryKnownIssuesTest` shows the limit.
