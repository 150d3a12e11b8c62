# A failed request left a statement applied

**Found by** a model-run tester of clients.

**Symptoms.** `DROP DATABASE d; ROLLBACK` dropped the database, `ALTER ROLE r SUPERUSER; SELECT 1/0` kept the change, and an extended-protocol COPY
committed before a later error of its pipeline.

**Cause.** Statements on roles and databases took effect at once, and checked only the statements before them. The Sync that COPY ignores was taken
for the end of the transaction.

**Fix.** `SessionPolicies` keeps changes of roles until the implicit transaction commits, and `ALTER DATABASE` waits for it too. Refusing them in
query strings would have broken setup scripts. `DROP DATABASE` and `DISCARD ALL` must end their query string. Only statements on roles and databases
may follow `CREATE DATABASE`, and their failure is 40003. An extended COPY commits at the next Sync. A query string that changes both roles and its
database still made two writes; see [its fix](../access-control/roles-and-tables-apply-by-half.md).

**Cost.** Query strings that PostgreSQL also refuses now get 25001.

**Test.** `FailedRequestTest`, `ProtocolServerTest.copyInIgnoresSyncAndCanBeAborted`.
