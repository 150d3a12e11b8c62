# A serial column was removed beside a new use of its sequence

**Found by** a model-run tester of the operator's tools.

**Symptom.** One transaction added a default on a serial column's sequence, and another dropped the table or the column, or restored the table to an earlier version. Both committed.
Inserts that needed the default then failed, and a dump could not restore that table. A new domain or function had the same defect.

**Cause.** The [check at the commit](dropped-sequence-of-new-default.md) covered only stored sequences and the defaults of tables. A serial column's sequence is part of its table's definition.

**Fix.** `SequenceUses` compares the stored and implicit sequences of the changed relations before and after a commit, and checks all defaults and function bodies.
A definition that starts to use an implicit sequence has that sequence's table as a precondition. The comparison also ends a false 40001, for a restore that makes a stored sequence in use implicit again.

**Cost.** A transaction that adds such a use conflicts with any concurrent DDL on the serial column's table.

**Test.** `ConstraintConflictTest.removalOfASerialColumnConflictsWithANewUseOfItsSequence` and `existingUseOfASerialSequenceIsNoConflict`.
