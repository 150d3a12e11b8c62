# A compute node that outlived a restore lost commits

**Found by** model-run testers of operations and of stress, on MinIO.

**Symptom.** A bucket was emptied and restored while an owner of the original was running or paused. That owner kept acknowledging commits. Its
checkpoint then became the root's, and the restored cluster's own commits were gone after a restart.

**Cause.** A restore keeps the database ids and keys, and nothing tied a process to its cluster. The old owner's next slot was empty in the
restored log, so no fence stopped it.

**Fix.** `ClusterIdentity` is drawn at creation and at each restore. `ClusterStore` passes a request only within 3 s of reading its own id, and a
restore lasts at least that long. A restored cluster has its own key prefix and its own secret between compute nodes. The identity also marks
an incomplete restore, which compute nodes refuse, and fences a paused restore that a second one has replaced.

A model-run tester of the fix deleted the identity of a restored cluster, which then started empty. Storage with restored objects is now refused for a new cluster.

**Rejected.** An id in the topology alone stops the old process too late: a put or delete that the SDK repeats after a pause would still reach the
restored objects. Reading the id after each commit would double the commit's latency. New database ids would need every stored key rewritten.

**Cost.** One small read a second for each compute node, off the commit path. A restore takes at least 3 s. A restored cluster's nodes have two more threads.

**Tests.** `SurvivingNodeTest`, `ClusterStoreTest`.
