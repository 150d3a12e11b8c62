# RESTORE TABLE after VACUUM FULL fails, or brings erased values back

**Found by** a model-run tester of the operator's tools, and a model-run design review.

**Symptom.** The restore of an updated wide table always got 40001. That of a narrow table made files with erased rows current again.

**Cause.** A restore shared the past files with their deletion masks. The vacuum's fence stopped only those with partial rows, and did so at each attempt.

**Fix.** If a vacuum may have run since the past version, `Workspace.restoreRows` copies the live rows of such files and shares no index runs. Each restore is subject to a later fence, and a vacuum starts again if the definition changes meanwhile. Exempting restores from the fence was rejected, since it keeps the erased values.

**Cost.** Such a restore writes the files with deleted rows again. That includes each restore of a dropped table, whose fence is gone.

**Test.** `ErasureTest`.
