# SERIALIZABLE did not count the validation of a constraint as a read

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** Two blocks each learned from a failed `SET NOT NULL` in a savepoint that a table had a NULL, emptied the other's table, and committed.

**Cause.** The validation is no scan of a plan, and the rollback discarded the DDL.

**Fix.** After a savepoint, an `ALTER TABLE` that adds `NOT NULL` or changes the primary key records its table as read, whether it fails or not.

**Cost.** Such a SERIALIZABLE block conflicts with any change of that table.

**Tests.** `SerializableDefinitionTest.countsFailedValidationAsRead` and `countsRolledBackValidationAsRead`.
