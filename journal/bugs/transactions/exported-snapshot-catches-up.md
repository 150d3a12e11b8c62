# A job deleted rows that its dump lacked

**Found by** a model-run tester of clients and connectors.

**Symptom.** A block exported its snapshot, `pg_dump --snapshot` archived it, and the block deleted the old rows and committed. A concurrent update was in neither the dump nor the table.

**Cause.** A transaction catches up with newer commits if the results that its client received would repeat. The reads of the importing session were not among them.

**Fix.** A transaction that has exported its snapshot does not catch up, so it gets 40001, as in PostgreSQL.

**Cost.** Such a job must be repeated after a conflict.

**Test.** `LockTest.transactionThatExportedItsSnapshotDoesNotCatchUp`.
