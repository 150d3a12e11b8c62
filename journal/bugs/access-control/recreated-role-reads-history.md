# A recreated role read the dropped role's statements

Found by a model-run tester of access control, in `wharf_statement_history`.

Cause: statements were attributed by role name. `pg_stat_activity`, the console and `pg_terminate_backend` did the same for sessions that outlived their role.

Fix: all four use the role's id. No cost.

Test: `PrivilegeCoverageTest.recreatedRoleHasNoAccessToSessionsOfDroppedRole`.
