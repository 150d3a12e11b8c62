# An upsert gets 21000 for a key that an earlier source row has changed

**Found by** a model-run review of the documents.

**Symptom.** An upsert changes the key of a row, and a later source row has the old key. PostgreSQL inserts that row. Wharf stores nothing, and reports 21000.

**Cause.** The plan joins all source rows to one snapshot, so the later row meets the old row too.

**Fix.** If `SET` may change the arbiter's key, `VacatedKeys` computes the new key first. A window finds the first source row that moves each target row, and the later ones lose their conflict. This needs no rounds,
because a source row that meets a moved or inserted row is 21000 in PostgreSQL too.

**Second fix.** The test of a change compared single columns. It missed a generated key, and an expression with one old and one proposed input, such as `a + b` after `SET a = excluded.a`.
A key now counts as unchanged only if all of its inputs are old, or all are proposed, and the comparison computes the generated columns.

**Cost.** Such an upsert of several rows is neither a point write nor a key join. It evaluates the new key and `WHERE` for the later rows too.

**Test.** The differential script `row_order.sql`.
