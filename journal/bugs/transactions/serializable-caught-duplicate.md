# SERIALIZABLE did not count a caught 23505 as a read

**Found by** a model-run tester of edge cases.

**Symptoms.** Two blocks each learned from 23505 in a savepoint that a key existed, deleted the other's key, and committed.

**Cause.** A plain INSERT reads no table, and the rollback discarded its write.

**Fix.** Under SERIALIZABLE, error 23505 records the target as read.

**Cost.** Such a block conflicts with any change of that table.

**Test.** `ConflictOutcomeTest.serializableCountsCaughtDuplicateAsRead`.
