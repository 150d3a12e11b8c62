-- Definitions and catalogs.
CREATE TABLE members (id int PRIMARY KEY UNIQUE, email text UNIQUE, team int, seat int, visits int NOT NULL DEFAULT 0 CHECK (visits >= 0), UNIQUE (team, seat) INCLUDE (visits), UNIQUE (email));
CREATE TABLE handles (name text, removed bool DEFAULT false, n int, CONSTRAINT one_n UNIQUE NULLS NOT DISTINCT (n));
CREATE UNIQUE INDEX live_name ON handles (lower(name)) WHERE NOT removed;
SELECT conname, contype, conkey::text, conindid::regclass::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype IN ('u', 'p') AND conrelid IN ('members'::regclass, 'handles'::regclass) ORDER BY 1;
SELECT indexrelid::regclass::text, indisunique, indisprimary, indnullsnotdistinct FROM pg_index WHERE indrelid IN ('members'::regclass, 'handles'::regclass) ORDER BY 1;
SELECT substring(indexdef FROM 'CREATE.* ON'), substring(indexdef FROM 'USING.*') FROM pg_indexes WHERE indexname IN ('one_n', 'members_team_seat_visits_key') ORDER BY 1;
SELECT constraint_name, constraint_type FROM information_schema.table_constraints WHERE table_name = 'members' AND constraint_type <> 'CHECK' ORDER BY 1;
SELECT constraint_name, column_name, ordinal_position FROM information_schema.key_column_usage WHERE table_name = 'members' ORDER BY 1, 3;
CREATE TABLE invalid (a int, UNIQUE (a, a));
CREATE TABLE invalid (a int, UNIQUE (b));
CREATE UNIQUE INDEX ON members USING hash (team);
CREATE TABLE invalid (a jsonb UNIQUE); -- refused
CREATE TABLE invalid (a int UNIQUE DEFERRABLE); -- refused
DROP INDEX members_email_key;

-- Enforcement.
INSERT INTO members (id, email, team, seat) VALUES (1, 'a', 1, 1), (2, 'b', 1, 2), (3, NULL, 1, NULL), (4, NULL, 1, NULL);
INSERT INTO members (id, email) VALUES (5, 'a');
INSERT INTO members (id, email) VALUES (5, 'c'), (6, 'c');
INSERT INTO members (id, team, seat, visits) VALUES (5, 1, 2, 9);
UPDATE members SET email = 'a' WHERE id = 2;
UPDATE members SET seat = 3 WHERE seat IS NULL;
UPDATE members SET visits = visits + 1;
MERGE INTO members m USING (VALUES (7, 'b')) s (id, email) ON m.id = s.id WHEN NOT MATCHED THEN INSERT (id, email) VALUES (s.id, s.email);
BEGIN;
DELETE FROM members WHERE email = 'b';
INSERT INTO members (id, email) VALUES (5, 'b');
SAVEPOINT before_duplicate;
INSERT INTO members (id, email) VALUES (6, 'b');
ROLLBACK TO before_duplicate;
COMMIT;
INSERT INTO handles VALUES ('Ann', false, NULL), ('ANN', true, 1), ('ann', true, 2);
INSERT INTO handles VALUES ('ann', false, 3);
INSERT INTO handles VALUES ('bob', false, NULL);
UPDATE handles SET removed = false WHERE n = 1;
CREATE TABLE kinds (t text, i int, f float8 UNIQUE, d numeric UNIQUE, span interval UNIQUE, list int[] UNIQUE, c char(3) UNIQUE, UNIQUE (t, i));
CREATE UNIQUE INDEX ON kinds ((100 / i)) WHERE t IS NULL;
INSERT INTO kinds (f, d, span, list, c) VALUES (0, 1.0, '1 month', '{1,NULL}', 'a'), ('NaN', 10, '1 day', '{1}', 'ab');
INSERT INTO kinds (f) VALUES ('-0');
INSERT INTO kinds (f) VALUES ('NaN');
INSERT INTO kinds (d) VALUES (1.00);
INSERT INTO kinds (span) VALUES ('30 days');
INSERT INTO kinds (list) VALUES ('{1,NULL}');
INSERT INTO kinds (c) VALUES ('a ');
INSERT INTO kinds (i) VALUES (0);
INSERT INTO kinds (t, i) VALUES (repeat('x', 600), 0), (repeat('x', 600), 1), (repeat('x', 601), 1), (repeat('x', 600), NULL), (repeat('x', 600), NULL);
INSERT INTO kinds (t, i) VALUES (repeat('x', 601), 1);

-- ON CONFLICT.
INSERT INTO members (id, email) VALUES (10, 'a'), (11, 'd'), (12, 'd'), (13, NULL) ON CONFLICT (email) DO NOTHING RETURNING id;
INSERT INTO members (id, email) VALUES (1, 'e') ON CONFLICT (email) DO NOTHING;
INSERT INTO members (id, email) VALUES (14, 'a') ON CONFLICT (id) DO NOTHING;
INSERT INTO members (id, email) VALUES (1, 'e'), (14, 'a'), (14, 'e'), (15, 'e'), (15, 'f') ON CONFLICT DO NOTHING RETURNING id, email;
INSERT INTO members (id, email, visits) VALUES (16, 'a', -1) ON CONFLICT DO NOTHING;
INSERT INTO members AS m (id, email) VALUES (20, 'a'), (21, 'g'), (22, NULL) ON CONFLICT (email) DO UPDATE SET visits = m.visits + excluded.id RETURNING id, visits;
INSERT INTO members (id, team, seat) VALUES (23, 1, 1) ON CONFLICT (seat, team) DO UPDATE SET id = excluded.id RETURNING id, email;
INSERT INTO members (id, email) VALUES (24, 'h'), (25, 'h') ON CONFLICT (email) DO UPDATE SET visits = 1;
INSERT INTO members (id, email) VALUES (24, 'a'), (25, 'a') ON CONFLICT (email) DO UPDATE SET visits = 1;
INSERT INTO members (id, email) VALUES (24, 'h'), (24, 'i') ON CONFLICT (email) DO UPDATE SET visits = 1;
INSERT INTO members (id, email) VALUES (NULL, 'a') ON CONFLICT (email) DO UPDATE SET visits = 1;
INSERT INTO members (id, email) VALUES (24, 'a') ON CONFLICT ON CONSTRAINT members_email_key DO UPDATE SET email = 'b';
INSERT INTO members (id, email) VALUES (24, 'a') ON CONFLICT (email) DO UPDATE SET visits = 0 WHERE members.visits > 1000;
INSERT INTO members (id, email) VALUES (5, 'a') ON CONFLICT (id) DO UPDATE SET email = excluded.email;
INSERT INTO members (id) VALUES (24) ON CONFLICT (team) DO NOTHING;
SELECT * FROM members ORDER BY id;
INSERT INTO handles VALUES ('aNN', false, 5), ('aNN', true, 6) ON CONFLICT (lower(name)) WHERE NOT removed DO UPDATE SET name = excluded.name RETURNING *;
INSERT INTO handles VALUES ('ann', false, 7) ON CONFLICT (lower(name)) WHERE NOT removed DO NOTHING;
INSERT INTO handles VALUES ('ann', false, 7) ON CONFLICT (lower(name)) DO NOTHING;
INSERT INTO handles VALUES ('ann', false, 7) ON CONFLICT ON CONSTRAINT live_name DO NOTHING;
INSERT INTO handles VALUES ('eve', false, NULL) ON CONFLICT (n) DO UPDATE SET name = excluded.name RETURNING *;

-- Changes of the definition.
ALTER TABLE members ADD UNIQUE (team);
CREATE UNIQUE INDEX CONCURRENTLY by_seat ON members (seat);
ALTER TABLE members ADD CONSTRAINT one_seat UNIQUE USING INDEX by_seat;
INSERT INTO members (id, seat) VALUES (30, 1);
ALTER TABLE members RENAME CONSTRAINT one_seat TO single_seat;
ALTER TABLE members DROP CONSTRAINT single_seat;
INSERT INTO members (id, seat) VALUES (30, 1);
ALTER TABLE members ADD badge int DEFAULT 1 UNIQUE;
ALTER TABLE members ADD badge int UNIQUE;
ALTER TABLE members ALTER email TYPE text USING length(email)::text;
ALTER TABLE members ALTER team TYPE bigint;
INSERT INTO members (id, team, seat) VALUES (31, 1, 1);
ALTER TABLE handles RENAME name TO nickname;
INSERT INTO handles VALUES ('EVE', false, 8);
CREATE TABLE guests (LIKE members INCLUDING ALL);
INSERT INTO guests (id, email) VALUES (1, 'a'), (2, 'a');
ALTER TABLE members DROP email;
SELECT conname FROM pg_constraint WHERE contype = 'u' AND conrelid IN ('members'::regclass, 'guests'::regclass) ORDER BY 1;
REINDEX TABLE members;
REINDEX (VERBOSE false) INDEX CONCURRENTLY live_name;
REINDEX INDEX members_pkey;
REINDEX INDEX absent;
REINDEX INDEX members;
REINDEX SCHEMA absent;
