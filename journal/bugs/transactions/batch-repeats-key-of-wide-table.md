# A batch that repeated a key of a wide table failed

**Found by** a model-run tester of the core.

**Symptom.** In a block that had written a table of over 32 columns, a driver's batch of `UPDATE ... WHERE id = $1` with a repeated key was XX000.

**Cause.** `StatementChanges.findIdsBehindStagedRows` reads the uncommitted rows that the statement deleted from the segment as it was before the statement. A batch can append a row to that segment and delete it again.

**Fix.** It reads only the positions that existed before. The committed row behind an appended one is among the statement's own deletes. There is no cost.

**Test.** `PointWriteTest.batchRepeatsAKeyOfAWideTableThatItsBlockHasWritten`.
