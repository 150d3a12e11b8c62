# Rights on one partition exposed the others

**Found by** a model-run tester of access control, and a model-run review of the documents.

**Symptom.** A partition's policy saw the rows of all partitions, and `EXPLAIN` showed their statistics. The policy did not limit a write that named the partition.

**Cause.** The policy was applied below the filter of the bound. `EXPLAIN` knew only views and policies, and a write only the table's policies.

**Fix.** The policy is applied above the bound. `EXPLAIN` has details only for a role that may read the table. A write of a partition obeys the policies of both, so that none that applied before is lifted.

**Cost.** A write of a partition with row security needs a policy there.

**Test.** `PartitionAccessTest`.
