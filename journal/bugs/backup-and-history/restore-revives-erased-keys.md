# A restore stored erased index keys and former defaults again

**Found by** a model-run tester of the operator's tools.

**Symptom.** After `DELETE`, `VACUUM FULL` and a restore to a version between the two, the store kept a deleted row's index key, or the dropped default of an added column, for good.

**Cause.** The restore built new indexes only if a file had deleted rows. A file whose rows were all deleted had already left the table, but its keys were still in the runs. The past definition was copied with its missing values.

**Fix.** A restore across a vacuum, or of a dropped table, never shares runs. It removes each former default from the definition before it fills the table, and rewrites the segments that lack the column.

The first version missed the vacuum's own versions between its last fence and its rebuild of the indexes. The vacuum now ends with another fence.

**Cost.** Such a restore builds the indexes again, even if no row was deleted. A bulk update of a wide table can run once more beside a vacuum.

**Test.** `ErasureTest.restoreSharesNoIndexRunWithTheKeysOfAnErasedFile` and `restoreKeepsAFormerDefaultOutOfTheDefinition`.
