# DDL and GRANT ignored schema privileges

Found by a model-run tester of access control. After `REVOKE ALL ON SCHEMA`, a role could still truncate a table there, drop its own, or move one out and
read it.

Cause: `StatementChecker` required `USAGE` for reads and writes, but not for schema changes, and `AccessEditPlanner` never did.

Fix: the check is made for each schema change, not for each kind of statement, so a new statement gets it too. A comparison with PostgreSQL 18 of 60
statements under 17 revocations covers the kind. As there, a rename, a new index and `CREATE OR REPLACE VIEW` also need `CREATE` on the schema.

Cost: an owner without those schema privileges now gets 42501.

Test: `PrivilegeDifferentialTest`.
