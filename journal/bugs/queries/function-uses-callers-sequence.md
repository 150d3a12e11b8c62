# A function draws from the caller's sequence

**Found by** a model-run tester of the operator's tools.

**Symptom.** `nextval('numbers')` in a function with a search path of its own used the sequence of the caller's schema. So did `setval` in a default.

**Cause.** The name was resolved at execution, by the session.

**Fix.** A resolved body and a default store the sequence's id. Any other argument in such a body gets the function's search path as a prefix.

**Cost.** None.

**Test.** `FunctionBodyTest.functionDrawsFromTheSequenceOfItsOwnPath`.
