# SERIALIZABLE allowed write skew through a view's definition

**Found by** a model-run tester of the cluster's promises.

**Symptoms.** One block read a view and wrote a table. Another read that table and replaced the view. Both committed.

**Cause.** Only the tables behind a view counted as read.

**Fix.** The commit also requires that each view that it read, directly or through another, has the same definition.

**Cost.** Such a transaction now gets 40001.

**Test.** `SerializableDefinitionTest`.
