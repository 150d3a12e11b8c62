# A view with `DISTINCT` and a sorted function call escapes the format check

**Found by** a model-run tester of the operator's tools.

**Symptom.** Before `finalize-upgrade`, `SELECT DISTINCT f(x) ... ORDER BY f(x)` was stored although `f` has a `FROM`. Nodes of e86d9ad0 and 13aa3cd3 answered each read with 42P10.

**Cause.** Only `GROUP BY` checked that earlier releases do not match two such calls.

**Fix.** The binder counts the calls that it replaces by an earlier one. `DISTINCT`, `DISTINCT ON` and a `DISTINCT` aggregate need format version 6 if they are valid only through such a match.

**Cost.** None.

**Test.** `FormatGateTest.refusesStoredSignaturesAndLiteralsThatAnEarlierReleaseLacks`.
