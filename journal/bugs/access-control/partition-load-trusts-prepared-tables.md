# A load of a partition trusted tables that another role prepared

**Found by** a model-run tester of connectors.

**Symptom.** A role with only `CREATE` on the schema created `<partition>_rejected_rows` and `<partition>_loaded_files`. It then read the rows that a superuser's `COPY <partition> FROM 's3://...'` rejected, and decided which files were skipped.

**Cause.** The default names come from the partition, but [the check of their owners](load-trusts-prepared-tables.md) compared them with names from the partitioned table, and so took them as chosen by the user.

**Fix.** `Command.CopyFrom` has the table that the statement names, from which both the names and the check follow. There is no cost.

**Test.** `BucketCopyTest.loadOfAPartitionChecksTheOwnersOfItsDefaultTables`.
