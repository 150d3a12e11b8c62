# A SERIALIZABLE block that removed a constraint missed a conflict

**Found by** a model-run tester of the core, with a fuzzer of interleaved transactions.

**Symptom.** A block inserts a child. Another sees no child, deletes the parent and commits. The first sets the foreign key `NOT ENFORCED`, or drops it, and commits too. No serial order gives these results.
Dropping a unique index after an insert did the same.

**Cause.** The check of a constraint is a read, but only the commit's validation of that constraint protected it.

**Fix.** If DDL in a `SERIALIZABLE` transaction removes or alters a foreign key or a unique index of a table that it has written, `ReadSet` counts the constraint's tables as read.
A model-run tester found that a rename counted too, and gave a needless 40001. The comparison now ignores names.

**Cost.** Such a block gets 40001 after any concurrent change of those tables.

**Test.** `SerializableDefinitionTest.countsCheckOfRemovedConstraintAsRead` and `renamingAConstraintIsNoRead`.
