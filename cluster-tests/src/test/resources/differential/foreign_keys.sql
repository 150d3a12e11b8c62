-- Definitions.
CREATE TABLE fk_parents (id int PRIMARY KEY, code varchar(4) UNIQUE, region int, price numeric(6,2), note text, UNIQUE (region, price) INCLUDE (note));
CREATE TABLE fk_invalid (a text REFERENCES fk_parents);
CREATE TABLE fk_invalid (a text REFERENCES fk_parents (note));
CREATE TABLE fk_invalid (a int REFERENCES fk_parents (missing));
CREATE TABLE fk_invalid (a int REFERENCES fk_missing);
CREATE TABLE fk_invalid (a int REFERENCES fk_invalid);
CREATE TABLE fk_invalid (a int, b int, FOREIGN KEY (a, b) REFERENCES fk_parents);
CREATE TABLE fk_invalid (a int, b int REFERENCES fk_parents ON DELETE SET NULL (a));
CREATE TABLE fk_invalid (a int REFERENCES fk_parents NOT DEFERRABLE INITIALLY DEFERRED);
CREATE TEMP TABLE fk_invalid (a int REFERENCES fk_parents);
CREATE TABLE fk_plain (id int PRIMARY KEY, parent_id bigint REFERENCES fk_parents NOT NULL, code text REFERENCES fk_parents (code) ON DELETE RESTRICT ON UPDATE RESTRICT);
CREATE TABLE fk_pairs (id int, price numeric(8,3), region smallint, CONSTRAINT fk_pair FOREIGN KEY (price, region) REFERENCES fk_parents (price, region) MATCH FULL ON UPDATE CASCADE ON DELETE SET NULL);
INSERT INTO fk_parents SELECT g, 'c' || g, g % 3, g + 0.5, NULL FROM generate_series(1, 20) g;

-- Child rows.
INSERT INTO fk_plain VALUES (1, 1, 'c2'), (2, 1, NULL);
INSERT INTO fk_plain VALUES (3, 99, NULL);
INSERT INTO fk_plain VALUES (3, 4294967297, NULL);
INSERT INTO fk_plain VALUES (3, 1, 'c2     ');
UPDATE fk_plain SET parent_id = 99 WHERE id = 1;
INSERT INTO fk_plain VALUES (1, 99, NULL) ON CONFLICT DO NOTHING;
INSERT INTO fk_plain VALUES (1, 99, NULL) ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id;
MERGE INTO fk_plain USING (VALUES (7, 99)) s (a, b) ON id = a WHEN NOT MATCHED THEN INSERT VALUES (a, b);
COPY fk_plain FROM STDIN;
8	99	\N
\.
INSERT INTO fk_pairs VALUES (1, 4.5, 1), (2, NULL, NULL), (3, 5.5, 2);
INSERT INTO fk_pairs VALUES (4, 4.501, 1);
INSERT INTO fk_pairs VALUES (4, 4.5, NULL);

-- Parent rows.
DELETE FROM fk_parents WHERE id = 1;
DELETE FROM fk_parents WHERE id = 2;
UPDATE fk_parents SET id = 100 WHERE id = 1;
UPDATE fk_parents SET code = 'x' WHERE id = 2;
UPDATE fk_parents SET note = 'changed', code = code;
UPDATE fk_parents SET price = price + 100 WHERE id = 4;
DELETE FROM fk_parents WHERE id = 5;
SELECT * FROM fk_pairs ORDER BY id;
TRUNCATE fk_parents;
DROP TABLE fk_parents;
ALTER TABLE fk_parents DROP CONSTRAINT fk_parents_pkey;
ALTER TABLE fk_parents DROP COLUMN code;
ALTER TABLE fk_parents ALTER id TYPE text;
ALTER TABLE fk_parents ALTER id TYPE bigint USING id + 1000;
ALTER TABLE fk_plain ALTER parent_id TYPE int USING parent_id + 1000;
ALTER TABLE fk_parents ALTER id TYPE bigint;

-- Chains of actions.
CREATE TABLE fk_orders (parent_id int DEFAULT 10 REFERENCES fk_parents ON DELETE CASCADE ON UPDATE CASCADE, n int, PRIMARY KEY (parent_id, n));
CREATE TABLE fk_lines (parent_id int DEFAULT 10, n int DEFAULT 1, FOREIGN KEY (parent_id, n) REFERENCES fk_orders ON UPDATE CASCADE ON DELETE SET DEFAULT (parent_id));
INSERT INTO fk_orders SELECT p, n FROM generate_series(10, 15) p, generate_series(1, 2) n;
INSERT INTO fk_lines SELECT * FROM fk_orders;
UPDATE fk_parents SET id = 111 WHERE id = 11;
DELETE FROM fk_parents WHERE id = 12 RETURNING id;
DELETE FROM fk_parents WHERE id = 10;
MERGE INTO fk_parents USING (VALUES (13), (14)) s (a) ON id = a WHEN MATCHED AND a = 13 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 114;
INSERT INTO fk_parents (id) VALUES (114) ON CONFLICT (id) DO UPDATE SET id = 214;
MERGE INTO fk_parents USING (VALUES (15)) s (a) ON id = a WHEN MATCHED THEN DELETE;
SELECT * FROM fk_orders ORDER BY 1, 2;
SELECT * FROM fk_lines ORDER BY 1, 2;
CREATE TABLE fk_tree (id int PRIMARY KEY, up int REFERENCES fk_tree ON DELETE CASCADE ON UPDATE SET NULL CHECK (up IS NOT NULL OR id <> 7));
INSERT INTO fk_tree SELECT g, nullif(g / 2, 0) FROM generate_series(:bulk_rows, 1, -1) g;
DELETE FROM fk_tree WHERE id = 2;
UPDATE fk_tree SET id = -3 WHERE id = 3;
UPDATE fk_tree SET id = -6 WHERE id = 6;
SELECT count(*), count(up), sum(id) FROM fk_tree;

-- Deferral.
CREATE TABLE fk_later (parent_id int CONSTRAINT fk_deferred REFERENCES fk_parents DEFERRABLE INITIALLY DEFERRED, other_id int CONSTRAINT fk_deferrable REFERENCES fk_parents DEFERRABLE);
INSERT INTO fk_later VALUES (300);
BEGIN;
INSERT INTO fk_later VALUES (300);
INSERT INTO fk_parents VALUES (300);
COMMIT;
BEGIN;
DELETE FROM fk_parents WHERE id = 300;
COMMIT;
BEGIN;
DELETE FROM fk_parents WHERE id = 300;
SAVEPOINT s;
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO s;
INSERT INTO fk_later VALUES (301);
SET CONSTRAINTS fk_deferrable DEFERRED;
INSERT INTO fk_later VALUES (NULL, 301);
INSERT INTO fk_parents VALUES (300), (301);
SET CONSTRAINTS fk_deferred, fk_deferrable IMMEDIATE;
COMMIT;
SELECT * FROM fk_later ORDER BY 1;
BEGIN;
INSERT INTO fk_later VALUES (NULL, 302);
ROLLBACK;
SET CONSTRAINTS fk_pair DEFERRED;
SET CONSTRAINTS fk_missing DEFERRED;

-- Validation.
CREATE TABLE fk_old (id int, parent_id int);
INSERT INTO fk_old VALUES (1, 999), (2, 20);
ALTER TABLE fk_old ADD FOREIGN KEY (parent_id) REFERENCES fk_parents;
ALTER TABLE fk_old ADD extra int DEFAULT 999 REFERENCES fk_parents;
ALTER TABLE fk_old ADD CONSTRAINT fk_unchecked FOREIGN KEY (parent_id) REFERENCES fk_parents NOT VALID;
UPDATE fk_old SET id = id + 10;
INSERT INTO fk_old VALUES (3, 999);
DELETE FROM fk_parents WHERE id = 20;
ALTER TABLE fk_old VALIDATE CONSTRAINT fk_unchecked;
ALTER TABLE fk_old ADD CONSTRAINT fk_declared FOREIGN KEY (id) REFERENCES fk_parents ON DELETE CASCADE NOT ENFORCED;
INSERT INTO fk_old VALUES (998), (19);
DELETE FROM fk_parents WHERE id = 19;
ALTER TABLE fk_old ALTER CONSTRAINT fk_declared ENFORCED;
ALTER TABLE fk_old VALIDATE CONSTRAINT fk_declared;
ALTER TABLE fk_old ALTER CONSTRAINT fk_unchecked DEFERRABLE;
ALTER TABLE fk_old RENAME CONSTRAINT fk_unchecked TO fk_renamed;
SELECT * FROM fk_old ORDER BY 1;

-- Catalogs.
SELECT conname, pg_get_constraintdef(oid), conrelid::regclass, confrelid::regclass, conindid::regclass, conkey, confkey, confdelsetcols, confupdtype, confdeltype, confmatchtype, condeferrable, condeferred, convalidated, conenforced FROM pg_constraint WHERE contype = 'f' ORDER BY 1;
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints ORDER BY 1;
SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage WHERE table_name ~ '^fk_' ORDER BY 1, 3;
SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage WHERE constraint_name = 'fk_pair' ORDER BY 3;
SELECT constraint_name, is_deferrable, initially_deferred, enforced FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY' ORDER BY 1;

-- Removal.
DELETE FROM fk_old WHERE parent_id = 999;
ALTER TABLE fk_old VALIDATE CONSTRAINT fk_renamed, DROP CONSTRAINT fk_declared;
ALTER TABLE fk_parents DROP COLUMN code CASCADE;
ALTER TABLE fk_pairs DROP COLUMN region;
TRUNCATE fk_parents CASCADE;
SELECT (SELECT count(*) FROM fk_lines), (SELECT count(*) FROM fk_pairs);
DROP TABLE fk_parents CASCADE;
DROP TABLE fk_orders, fk_lines;
SELECT conname FROM pg_constraint WHERE contype = 'f' ORDER BY 1;
