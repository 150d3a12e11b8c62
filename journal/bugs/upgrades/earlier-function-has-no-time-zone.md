# A function of 2d38bc9f uses its caller's time zone

**Found by** a model-run review of the documents.

**Symptom.** A `timestamptz` literal without an offset in a `RETURN` body has another value in each time zone, also in a generated column.

**Cause.** That release stored neither the offset nor the creator's zone.

**Fix.** Open. Reading such a literal as UTC was considered and rejected: it would change the results of each cluster whose sessions all use one other zone, where they are right today. Only creating the function again supplies the zone.

**Cost.** None.

**Test.** `EarlierFunctionKnownIssueTest`, which is expected to fail.
