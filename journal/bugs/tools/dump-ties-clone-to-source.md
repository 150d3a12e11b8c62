# After a dump, a clone repeated its own ids

**Found by** a model-run tester of the operator's tools.

**Symptom.** After a dump and its restore, `TRUNCATE source RESTART IDENTITY` made a clone repeat its own ids: 200 rows had 100. A clone that had been widened to `bigint` got 2200H from the source's `integer` sequence.
Dropping the source was 2BP01, and `pg_get_serial_sequence` named a sequence that the clone did not use.

**Cause.** To [keep the values of copies distinct](dump-separates-serial-copies.md), the catalog showed the source's sequence in the default of each copy. The source's column owns that sequence and determines its type.

**Fix.** That is undone, together with the rule by which `LOCK TABLE` selected the sequence. Each column shows its own sequence, and a dump sets each to the position of the shared counter.

**Cost.** A restored table and its copy generate equal values, as identity columns always did. Repeated ids within one table are the worse fault.

**Test.** `DumpTest.copiesOfASerialColumnDoNotDependOnTheirSource` and `widenedCloneContinuesBeyondTheTypeOfItsSource`.
