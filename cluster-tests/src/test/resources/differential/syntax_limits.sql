-- Syntax at the edge of PostgreSQL's grammar.
CREATE TABLE t (id int PRIMARY KEY, s text, a int[]);
INSERT INTO t VALUES (1, 'é', '{4,5}');
-- Invalid.
SELECT "/"(42, 84);
SELECT current_date();
SELECT string_to_array(s, ',')[1] FROM t;
SELECT 1 BETWEEN 0 AND 2 IN (TRUE);
SELECT '1' LIKE '1' IN (TRUE);
SELECT '1' SIMILAR TO '1' NOT IN (TRUE);
SELECT 1 IS DISTINCT FROM 2 IS TRUE;
-- Valid.
SELECT current_schema(), (ARRAY[42])[1], a[1], t.a[2], (SELECT a)[1], s COLLATE "C" = 'b' COLLATE "C", s COLLATE "POSIX" COLLATE "C" < s COLLATE "C" FROM t;
SELECT 1 IN (1) IN (TRUE), 1 IS NULL IS NULL, 'a' LIKE ANY ('{a}') IN (TRUE), 1 BETWEEN 0 AND 2 = TRUE, 'a' LIKE 'a' IS TRUE;
SELECT 1 IN (SELECT 1)::int, 1 IS NULL::int + 1, 1 = ANY ('{1}')::text;
SELECT id FROM ONLY (t);
ANALYZE ONLY t;
CREATE TABLE defaults (s text DEFAULT 'é' COLLATE "C" NOT NULL, b bool DEFAULT 1 IS DISTINCT FROM 2, c bool DEFAULT (1 IN (1)));
ALTER TABLE defaults ALTER c SET DEFAULT 1 IS NULL OR 1 IN (2);
INSERT INTO defaults DEFAULT VALUES;
SELECT upper(s), b, c FROM defaults;
-- Valid, but unsupported.
SELECT COLLATION FOR ('a'); -- refused
SELECT JSON('1' FORMAT JSON); -- refused
SELECT JSON('1' WITH UNIQUE KEYS); -- refused
SELECT * FROM current_date; -- refused
SELECT * FROM CAST(1 AS int); -- refused
SELECT 1::numeric(18, '2'); -- refused
EXPLAIN SELECT 1 INTO explained; -- refused
SET XML OPTION CONTENT; -- refused
SET search_path FROM CURRENT; -- refused
UPDATE t SET (id, s) = ROW(v.*) FROM (VALUES (1, 'a')) v; -- refused
INSERT INTO t VALUES (1) ON CONFLICT (lower(s)) DO NOTHING;
INSERT INTO t VALUES (1) ON CONFLICT (id int4_ops) DO NOTHING; -- refused
CREATE INDEX ON t USING brin (id int4_bloom_ops (n_distinct_per_range = 20)); -- refused
CREATE TABLE refused (a int, b int, PRIMARY KEY (a, b WITHOUT OVERLAPS)); -- refused
CREATE TABLE refused (a int, CHECK (a > 0) NOT VALID); -- refused
ALTER TABLE ALL IN TABLESPACE a SET TABLESPACE b; -- refused
GRANT USAGE ON LANGUAGE sql TO PUBLIC; -- refused
REVOKE USAGE ON FOREIGN SERVER s FROM PUBLIC; -- refused
REVOKE ADMIN OPTION FOR a FROM b; -- refused
