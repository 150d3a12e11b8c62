# Erased values stay after VACUUM FULL

**Found by** model-run testers of indexes and of access control, and a model-run design review.

**Symptom.** A value stayed in the base of a distributed update that began during the vacuum, in the former default of an added column, and in a bulk update that overlapped a vacuum before `finalize-upgrade`.

**Cause.** A distributed update copies a sealed chunk with its deleted rows into a file that counted as new. Nothing cleared the value of rows from before `ADD COLUMN`. A format without the fence skipped it silently.

**Fix.** A base counts as old until the vacuum has rewritten the sealed chunks. The vacuum writes a former default into all rows, and then removes it from the definition. Without the fence, the vacuum of a wide table is 55000.

**Cost.** The first vacuum after such a default is dropped rewrites the older files, and conflicts with concurrent writers as DDL does.

**Test.** `ErasureTest` and `DistributedErasureTest`.
