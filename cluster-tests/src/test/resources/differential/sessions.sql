-- The session statements that drivers and migration tools send.
SELECT set_config('jit', 'off', false);
SET synchronize_seqscans TO off;
SET enable_seqscan = perhaps;
SET transform_null_equals = on; -- refused
UNLISTEN *;
UNLISTEN events;
SET ROLE missing_role;
SET ROLE NONE;
SHOW role;
SET SESSION AUTHORIZATION DEFAULT;
SET SESSION AUTHORIZATION missing_role; -- refused
SELECT current_user = session_user;
ALTER ROLE missing_role SET work_mem = '1MB';
ALTER ROLE CURRENT_USER SET statement_timeout = 'long';
ALTER DATABASE missing_database RESET ALL;
CREATE DATABASE localized LOCALE 'en_US.UTF-8'; -- refused
CREATE SCHEMA authorized AUTHORIZATION missing_role;
CREATE SCHEMA authorized AUTHORIZATION CURRENT_USER;
CREATE SCHEMA authorized AUTHORIZATION SESSION_USER;
CREATE SCHEMA IF NOT EXISTS authorized AUTHORIZATION CURRENT_USER;
DROP SCHEMA authorized;

-- Locks. The keys include the process id, because the variants of this script may share a database.
SELECT pg_try_advisory_lock(pg_backend_pid(), -2), pg_try_advisory_lock_shared(pg_backend_pid(), 3);
SELECT pg_advisory_lock(pg_backend_pid(), -2)::text;
SELECT objid, objsubid, mode, granted FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() ORDER BY 1;
SELECT pg_advisory_unlock(pg_backend_pid(), -2) FROM generate_series(1, 3);
SELECT pg_advisory_unlock(pg_backend_pid(), 3), pg_try_advisory_lock(NULL);
SELECT pg_advisory_unlock_all()::text;
SELECT pg_try_advisory_xact_lock(pg_backend_pid());
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid();
CREATE TABLE locked (id int);
INSERT INTO locked VALUES (1);
SELECT id FROM locked WHERE pg_try_advisory_lock(id) LIMIT 1; -- refused
LOCK locked;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
LOCK TABLE ONLY locked IN SHARE ROW EXCLUSIVE MODE NOWAIT;
INSERT INTO locked VALUES (2);
ALTER TABLE locked ADD note text;
COMMIT;
TABLE locked;
BEGIN;
LOCK missing_table;
ROLLBACK;
