# A generated column depends on the writer's time zone

**Found by** a model-run tester of clients.

**Symptom.** A generated column could compare a `timestamptz` with a `date` or `timestamp` constant, so equal rows stored different values.

**Cause.** The cast of the constant was folded before the test for immutability.

**Fix.** `GeneratedColumns` refuses such a definition with 42P17, as PostgreSQL does. Existing columns keep their expression.

**Cost.** A dump with such a column restores only after its constant has been changed to a `timestamptz`.

**Test.** `UserObjectSemanticsTest.generatedColumnCannotDependOnTimeZone`.
