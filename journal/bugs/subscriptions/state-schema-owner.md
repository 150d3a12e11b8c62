# Subscriptions belonged to an unrelated superuser

**Found by** a model-run tester of access control.

**Symptom:** `NOSUPERUSER` and `REASSIGN OWNED` exposed the password, and `DROP OWNED` dropped all subscriptions.

**Cause:** `pg_wharf` was an ordinary schema of the superuser with the least name.

**Fix:** `Securable` ignores its stored owners and grants, so existing clusters need no migration.

**Cost:** Grants on it are refused.

**Test:** `StateSchemaAccessTest`.
