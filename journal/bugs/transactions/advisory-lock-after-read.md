# An advisory lock after a first read left the old snapshot

**Found by** a model-run review of the documents.

**Symptom.** A program that is right at PostgreSQL's default level read a table, waited for an advisory lock, and then missed the last holder's commit.

**Cause.** The default level fixes the snapshot, and a lock renewed only one that had not been used.

**Fix.** The next statement moves a transaction of queries to the head if their results repeat. Otherwise `StaleTables` makes a read of a changed table error 40001.
The error alone was rejected: on a busy table, each retry would get it too.

**Cost.** A read of the head and a check of the earlier queries. A transaction that wrote before its lock gets 40001 for any changed table, also if the writer held no lock.

**Test.** `LockTest`.
