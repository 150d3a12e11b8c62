# Any member could remove its group's grants with DROP OWNED

Found by a model-run tester of access control. A read-only member sent `DROP OWNED BY readers`, and all other members lost their access.

Cause: `AccessEditPlanner.dropOwned` edited every access list that named the role.

Fix: as in PostgreSQL, it revokes only on objects that the user owns. No cost.

Test: `PrivilegeDifferentialTest`.
