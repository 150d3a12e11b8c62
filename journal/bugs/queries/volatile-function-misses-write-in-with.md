# A VOLATILE function misses an earlier write in WITH

**Found by** a model-run tester of schema objects.

**Symptom.** A function that counts the rows of a table returned the old count after an `INSERT` in `WITH`, instead of the documented 0A000.

**Cause.** Each write was compared only with the functions that had been bound before it.

**Fix.** `BindContext` records the written tables, and each function call is compared with them too.

**Cost.** None.

**Test.** `UserObjectSemanticsTest.volatileFunctionCannotReadTableOfEarlierWriteInWith`.
