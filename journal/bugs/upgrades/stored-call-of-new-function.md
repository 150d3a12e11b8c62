# A stored definition calls a function that old nodes lack

**Found by** a model-run review of the documents.

**Symptom.** Before `finalize-upgrade`, a view, default or check could call a function of the new release. Old nodes, and all nodes after a rollback, reported it as undefined.

**Cause.** The cluster format limited stored encodings, but not stored SQL texts.

**Fix.** `FunctionVersions` has the names that each release added, from a comparison of the releases' function catalogs. A schema change whose texts call one needs that version. The binder checks [new overloads and literals](stored-signature-of-new-release.md).

**Cost.** Until the upgrade is finalized, a table that already has such a call can only be altered by removing it.

**Test.** `FormatGateTest.refusesStoredCallsOfFunctionsThatAnEarlierReleaseLacks`.
