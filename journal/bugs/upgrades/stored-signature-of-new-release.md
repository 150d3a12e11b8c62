# A stored definition has a signature or literal that old nodes lack

**Found by** a model-run tester of the operator's tools.

**Symptom.** Before `finalize-upgrade`, a generated column with `regexp_instr(s, 'b', 3)`, a check with `gcd` of numerics, the default `'10.1.2'::cidr` and a view with `.5` in a JSON path were accepted. After a rollback to 13aa3cd3, each insert or read failed.

**Cause.** `FunctionVersions` compares only the names of functions in stored texts, which have no types.

**Fix.** While the binder binds a text that it will store, `DefinitionVersions` requires the cluster format version of each new signature, literal and construct. Five of them need version 6, because e86d9ad0 cannot use them. A rename of a function also changes the qualified parameters in its original text, which 13aa3cd3 binds.

**Cost.** The list comes from a review of each release's changes. Values that a definition reads from rows, such as a JSON path in a column, are not checked.

**Test.** `FormatGateTest.refusesStoredSignaturesAndLiteralsThatAnEarlierReleaseLacks`.
