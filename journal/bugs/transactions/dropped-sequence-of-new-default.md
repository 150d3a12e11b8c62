# DROP SEQUENCE committed beside a new default that uses it

**Found by** a model-run tester of concurrency.

**Symptom.** Both transactions committed, and each insert that needed the default failed.

**Cause.** Only the statement's snapshot was checked.

**Fix.** The owner and each rebase refuse the drop (`SequenceUses`), and a table definition has its sequences as preconditions. A replay does not check, so older logs still open.

**Cost.** DDL on a table conflicts with a concurrent `ALTER SEQUENCE` of its default.

**Test.** `ConstraintConflictTest.dropOfASequenceConflictsWithANewDefault`.
