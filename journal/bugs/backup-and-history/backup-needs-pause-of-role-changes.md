# A backup fails if roles change without a pause

**Found by** a model-run review of the documents.

**Symptom.** The backup failed with 40001 after a minute.

**Cause.** It needs the versions of all databases between two equal reads of the policy, and could only wait for that.

**Fix.** After 10 s it stores a `PolicyPause`, for which writers of the policy wait. A writer ends a pause that has expired.

**Cost.** Each change of the policy reads one more object, and may wait for a backup. Nodes of earlier releases do not wait.

**Test.** `ClusterCutTest.readsACutIfThePolicyChangesWithoutAPause`.
