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
CREATE INDEX users_tags ON users (tags);
CREATE INDEX ON users USING gin (tags); -- refused
CREATE INDEX ON users (age nosuch_ops);
CREATE INDEX ON users (age text_pattern_ops);
CREATE INDEX ON users USING nosuch (tags);
CREATE INDEX ON users (age) WHERE nosuch > 1;
CREATE INDEX ON users (age) INCLUDE (nosuch);
CREATE INDEX ON users (age) WHERE random() > 0.5;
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
COMMENT ON ROLE admin IS 'x'; -- refused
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

-- A type change keeps the meaning of the literals in checks and defaults.
SET TIME ZONE 'Asia/Tokyo';
CREATE TABLE zoned (at timestamp CHECK (at >= '2024-01-01' AND at < timestamp '2026-01-01' AND at <> ALL ('{2025-06-01}') AND extract('year' FROM at) > 0));
INSERT INTO zoned VALUES ('2024-01-01 03:00');
ALTER TABLE zoned ALTER at TYPE timestamptz;
INSERT INTO zoned VALUES ('2024-01-01 00:00');
INSERT INTO zoned VALUES ('2025-06-01 00:00');
INSERT INTO zoned VALUES ('2025-06-01 09:00');
RESET TIME ZONE;
CREATE TABLE retyped (at timestamp CHECK (at >= '2024-01-01 12:00'), ratio real CHECK (ratio <= '0.1'), amount numeric CHECK (amount > '0.5'), code text CHECK (code > '10'), padded char(3) CHECK (padded <> 'a '));
ALTER TABLE retyped ALTER at TYPE date, ALTER ratio TYPE float8, ALTER amount TYPE int, ALTER padded TYPE text;
ALTER TABLE retyped ALTER code TYPE int USING code::int;
INSERT INTO retyped (at) VALUES ('2024-01-01');
INSERT INTO retyped (ratio) VALUES (0.1::real);
INSERT INTO retyped (amount) VALUES (1);
INSERT INTO retyped (padded) VALUES ('a');
CREATE TABLE periods (last_day timestamp(3) DEFAULT '2023-12-31 23:59:59.999999', share numeric(5, 2) DEFAULT '1.239', code char(3) DEFAULT 'ab');
ALTER TABLE periods ALTER last_day TYPE date, ALTER share TYPE float8, ALTER code TYPE text;
INSERT INTO periods DEFAULT VALUES RETURNING *;

-- A new column keeps the modifiers that all of its sources declare.
CREATE TABLE prices (net numeric(10, 2), gross numeric(12, 2), code varchar(3), at timestamp(0));
INSERT INTO prices VALUES (1, 2);
CREATE TABLE derived_union AS SELECT net, net AS cast_null, net AS literal, code, at FROM prices UNION ALL SELECT NULL, NULL::numeric(10, 2), 1, NULL, NULL;
CREATE TABLE derived_choice AS SELECT coalesce(net, net) a, coalesce(net, 0) b, coalesce(net, gross) c, CASE WHEN net > 0 THEN net ELSE net END d, CASE WHEN net > 0 THEN net END e, nullif(net, 0) f, greatest(net, net) g, least(net, 1) h, (SELECT net FROM prices) i, ARRAY[net, net] j, (ARRAY[net])[1] k, coalesce(at, at) l FROM prices;
CREATE TABLE derived_values AS VALUES (1::numeric(5, 2), 1::numeric(5, 2), 1.25, 'a'::varchar(2)), (2::numeric(5, 2), NULL, 10.5, 'b'::varchar(2));
CREATE TABLE derived_groups AS SELECT net, max(gross), max(net) OVER () AS largest FROM prices GROUP BY net;
CREATE TABLE derived_join AS SELECT net FROM prices a FULL JOIN prices b USING (net);
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname LIKE 'derived%' AND attnum > 0 AND atttypmod >= 0;

-- In WITH RECURSIVE, a later query hides a table too.
WITH RECURSIVE first AS (SELECT net FROM prices), prices AS (SELECT 7.00 AS net) TABLE first;
WITH RECURSIVE a AS (SELECT x.n FROM b x, b y), b AS (TABLE c), c (n) AS (SELECT 1 UNION ALL SELECT n + step FROM c, d WHERE n < 3), d AS (SELECT 1 AS step) SELECT * FROM a, d;
WITH RECURSIVE a AS (TABLE b), b AS (TABLE a) TABLE a;

-- NOT NULL constraints are dropped and renamed by name.
CREATE TABLE required (id int PRIMARY KEY, body text CONSTRAINT body_required NOT NULL, title text NOT NULL, author text NOT NULL);
ALTER TABLE required ALTER body TYPE varchar(9);
ALTER TABLE required RENAME CONSTRAINT required_author_not_null TO author_required;
SELECT conname FROM pg_constraint WHERE conrelid = 'required'::regclass;
ALTER TABLE required DROP CONSTRAINT IF EXISTS body_required;
ALTER TABLE required DROP CONSTRAINT required_title_not_null, DROP CONSTRAINT author_required;
ALTER TABLE required DROP CONSTRAINT required_id_not_null;
INSERT INTO required VALUES (1);
ALTER TABLE required DROP CONSTRAINT body_required;

-- A view's schema-qualified columns follow SET SCHEMA.
CREATE SCHEMA moved;
CREATE SCHEMA sibling;
CREATE TABLE sibling.prices AS SELECT 5 AS net;
INSERT INTO prices VALUES (3, 4);
CREATE VIEW qualified AS SELECT public.prices.net, sibling.prices.net AS sibling_net FROM prices, sibling.prices;
CREATE VIEW nested_qualified AS SELECT (SELECT public.prices.net FROM prices WHERE gross = 4) FROM public.prices;
ALTER TABLE prices SET SCHEMA moved;
TABLE qualified;
TABLE nested_qualified;

-- PREPARE ignores the modifiers of its parameters' types.
PREPARE modified (numeric(10, 2), timestamp(0), varchar(2), char, numeric(3, 1)[]) AS SELECT $1, $2, $3, $4::text, $5;
EXECUTE modified (9.996, '2024-01-31 23:59:59.999', 'USA', 'USA', '{1.25}');
