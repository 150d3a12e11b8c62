-- Indexes, as migration scripts and ORMs create and inspect them.
CREATE TABLE users (id int PRIMARY KEY, email text NOT NULL, "Name" varchar(20), age int CHECK (age > 0), tags text[], date date CHECK (date > date '2000-01-01' AND extract(year FROM date)::int < 3000));
CREATE INDEX users_email ON users (email);
CREATE INDEX users_email ON users (age);
CREATE INDEX IF NOT EXISTS users_email ON users (age);
CREATE INDEX users ON users (age);
CREATE INDEX users_pkey ON users (age);
CREATE TABLE users_email (a int);
CREATE INDEX ON users (age DESC, "Name" NULLS FIRST, date DESC NULLS LAST);
CREATE INDEX ON users (age, "Name", date);
CREATE INDEX ON users (lower(email)) INCLUDE (age) WHERE age > 18;
CREATE INDEX users_like ON users ("Name" varchar_pattern_ops);
CREATE INDEX users_tags ON users USING gin (tags);
CREATE INDEX ON users USING nosuch (tags);
CREATE INDEX ON users (age) WHERE nosuch > 1;
CREATE INDEX ON users (age) INCLUDE (nosuch);
CREATE INDEX ON users (age) WHERE random() > 0.5;
CREATE UNIQUE INDEX ON users (email); -- refused
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'users';
SELECT indexrelid::regclass::text, indisunique, indisprimary, indnatts, indnkeyatts, array_to_string(indkey, ' '), array_to_string(indoption, ' '), pg_get_expr(indpred, indrelid), pg_get_indexdef(indexrelid, 1, true), amname FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = relam WHERE indrelid = 'users'::regclass;
ALTER TABLE users RENAME COLUMN email TO "E-mail";
ALTER TABLE users RENAME COLUMN age TO years;
ALTER TABLE users RENAME COLUMN date TO born;
INSERT INTO users VALUES (1, 'a', 'A', 0);
INSERT INTO users VALUES (1, 'a', 'A', 5, NULL, '1999-01-01');
INSERT INTO users VALUES (1, 'a', 'A', 5, NULL, '2020-01-01');
ALTER INDEX users_email RENAME TO users_address;
ALTER INDEX users_email RENAME TO other;
ALTER INDEX IF EXISTS users_email RENAME TO other;
ALTER INDEX users_address RENAME TO users_tags;
ALTER INDEX users_pkey RENAME TO users_key;
ALTER TABLE users RENAME CONSTRAINT users_age_check TO positive;
ALTER TABLE users RENAME CONSTRAINT users_key TO users_pkey;
ALTER TABLE users RENAME CONSTRAINT nosuch TO other;
ALTER TABLE users RENAME CONSTRAINT positive TO users_date_check;
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'users';
DROP INDEX users_pkey;
DROP INDEX users;
DROP INDEX nosuch;
BEGIN;
DROP INDEX IF EXISTS nosuch, users_tags, public.users_like;
SELECT to_regclass('users_tags') IS NULL, to_regclass('users_address')::text;
ROLLBACK;
DROP INDEX CONCURRENTLY users_like;
ALTER TABLE users DROP COLUMN years;
SELECT indexname FROM pg_indexes WHERE tablename = 'users';

-- Comments.
CREATE VIEW names AS SELECT id, "Name" FROM users;
COMMENT ON TABLE users IS 'People''s accounts';
COMMENT ON COLUMN public.users.born IS 'Date of birth';
COMMENT ON COLUMN users.id IS 'Removed';
COMMENT ON COLUMN users.id IS NULL;
COMMENT ON VIEW names IS 'Only names';
COMMENT ON COLUMN names."Name" IS 'Display name';
COMMENT ON TABLE names IS 'x';
COMMENT ON COLUMN users.nosuch IS 'x';
COMMENT ON COLUMN born IS 'x';
COMMENT ON SCHEMA public IS 'x'; -- refused
CREATE OR REPLACE VIEW names AS SELECT id, "Name", born FROM users;

-- A table swap. The primary key keeps its name, so the next one gets a number.
DROP INDEX users_address;
CREATE INDEX ON users (born, lower("Name"));
ALTER TABLE users RENAME TO users_old;
CREATE TABLE users (LIKE users_old INCLUDING ALL);
CREATE TABLE clash (a int CONSTRAINT users_pkey PRIMARY KEY);
CREATE TABLE IF NOT EXISTS users_old (a int CONSTRAINT users_pkey PRIMARY KEY);
CREATE TABLE a_table_whose_name_is_so_long_that_generated_names_must_be_shortened (identifier int PRIMARY KEY CHECK (identifier > 0));
CREATE INDEX ON a_table_whose_name_is_so_long_that_generated_names_must_be_shortened (identifier, identifier);
SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'public';
SELECT conname FROM pg_constraint WHERE contype IN ('p', 'c') AND connamespace = 'public'::regnamespace;
SELECT relname, obj_description(c.oid, 'pg_class'), attname, col_description(c.oid, attnum) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname IN ('users', 'users_old', 'names') AND attnum > 0 AND NOT attisdropped;
CREATE SCHEMA archive;
CREATE TABLE archive.users_pkey (a int);
ALTER TABLE users_old SET SCHEMA archive;

-- NOT NULL precedes CHECK.
INSERT INTO users (id, born) VALUES (2, '1999-01-01');
UPDATE users_old SET "E-mail" = NULL, born = '1999-01-01';

-- SELECT INTO.
WITH s AS (SELECT id FROM users_old) SELECT id, id / 7e9 AS r INTO TEMP TABLE copied FROM s UNION ALL SELECT 2, 3 ORDER BY 1;
SELECT * FROM copied;
SELECT * FROM (SELECT 1 INTO nested) s;
INSERT INTO copied SELECT 1 INTO nested;
