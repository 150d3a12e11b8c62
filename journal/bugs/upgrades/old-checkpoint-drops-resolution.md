# Two nodes give one policy different meanings after an upgrade

**Found by** a model-run tester of the operator's tools.

**Symptom.** During a rolling upgrade from 13aa3cd3, a new node created a `RETURN` function for a policy, and added a column with the name of its parameter. After `finalize-upgrade`, a tenant read its own row on the node that had replayed the log, and all rows on one that had loaded a checkpoint.

**Cause.** The function's resolution was in new fields of its record, which an old node omits from its checkpoints.

**Fix.** The record has a copy in the first result's missing value. 13aa3cd3 never reads that, keeps it through checkpoints, renames and comments, and discards it when it replaces the function. That release can also drop what a resolution names; the body is then resolved by name again, as it is there.

**Rejected.** Gating resolutions by the cluster format would either let the new column capture the parameter, or refuse ordinary DDL until the upgrade is finalized. A copy in the body's text would appear in dumps, and a user could forge it.

**Cost.** A resolution is stored twice. A node that still runs 13aa3cd3 resolves each body by name.

**Test.** `FunctionBodyTest.resolutionSurvivesACheckpointOfAnEarlierRelease` and `bodyFollowsNamesAfterADropByAnEarlierRelease`.
