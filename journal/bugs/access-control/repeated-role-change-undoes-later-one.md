# A repeated storage request undid a later role change

**Found by** a model-run review of the documents, and reproduced by a model-run tester of storage.

**Symptom.** A proxy repeated the S3 request of `ALTER ROLE ... LOGIN`, and returned the second response, 412. After a `NOLOGIN` and 70 other changes, the first statement applied again.

**Cause.** The policy lists [the ids of its last 64 changes](../queries/repeated-policy-write.md), and an id that had left the list counted as not applied.

**Fix.** `SessionPolicies.commitChanges` repeats an update only if the policy still lists all changes since its previous attempt. Otherwise the statement gets 40003.

**Cost.** None.

**Test.** `UndecidedChangeTest.roleChangeIsNotRepeatedAfterItsIdHasLeftThePolicy`.
