-- Floating-point sums that overflow.
CREATE TABLE floats (id int PRIMARY KEY, g int, d float8, r real);
INSERT INTO floats VALUES (1, 1, 1e308, 3e38), (2, 1, 1e308, 3e38), (3, 2, 'Infinity', 'Infinity'), (4, 2, 1, 1), (5, 3, 'NaN', 'NaN'), (6, 4, NULL, NULL), (7, 5, 'Infinity', 1), (8, 5, '-Infinity', 2);
SELECT sum(d) FROM floats WHERE g = 1;
SELECT avg(d) FROM floats WHERE g = 1;
SELECT sum(r) FROM floats WHERE g = 1;
SELECT g, sum(-d) FROM floats GROUP BY g;
SELECT sum(d) OVER (ORDER BY id) FROM floats WHERE g = 1;
SELECT sum(DISTINCT d), sum(d) FILTER (WHERE id = 1), avg(r) FROM floats WHERE g = 1;
SELECT g, sum(d), avg(d), sum(r), avg(r) FROM floats WHERE g > 1 GROUP BY g;
SELECT id, (SELECT sum(d) FROM floats f WHERE f.id = floats.id + 1) FROM floats;

-- The padding of char(n).
CREATE TABLE codes (id int PRIMARY KEY, c char(3), w char(5), t text);
INSERT INTO codes VALUES (1, 'a', 'b', 'x'), (2, NULL, 'cd', 'y');
SELECT coalesce(c, 'n/a'), CASE WHEN id = 1 THEN c ELSE 'z  ' END, nullif(c, 'b') FROM codes WHERE c <> 'q' OR id = 2;
SELECT c FROM codes UNION SELECT 'abc';
SELECT coalesce(c, w)::text, coalesce(c, 'none')::char(6), coalesce(c, w) || '|', length(coalesce(c, w)) FROM codes;
SELECT id, c, c LIKE 'a' FROM codes WHERE coalesce(c, w) IN ('a', 'cd');
UPDATE codes SET w = coalesce(c, w), t = coalesce(c, 'none') RETURNING *;
SELECT coalesce(c, 'none') FROM codes; -- refused
SELECT CASE WHEN id = 1 THEN c ELSE w END FROM codes; -- refused
SELECT c FROM codes UNION ALL SELECT w FROM codes; -- refused
SELECT ARRAY[c, w] FROM codes; -- refused
SELECT id FROM codes WHERE coalesce(c, w) LIKE 'a'; -- refused
SELECT concat(x, '|') FROM (SELECT coalesce(c, w) AS x FROM codes) s; -- refused
SELECT json_agg(coalesce(c, w)) FROM codes; -- refused
CREATE TABLE mixed AS SELECT coalesce(c, w) FROM codes; -- refused
DELETE FROM codes RETURNING coalesce(c, w); -- refused

-- OID alias types outside the outermost select list.
SELECT r::text, 'table ' || r, concat(r, n) FROM (SELECT oid::regclass AS r, relnamespace::regnamespace AS n FROM pg_class WHERE relname = 'codes') s;
SELECT (SELECT to_regclass('codes'))::text, coalesce(to_regclass('nosuch'), 'codes'::regclass)::text;
SELECT relname FROM pg_class WHERE oid IN (SELECT 'codes'::regclass UNION SELECT to_regclass('floats'));
CREATE VIEW relations AS SELECT oid::regclass AS r FROM pg_class WHERE relname IN ('codes', 'floats');
SELECT r::text FROM relations ORDER BY 1;
SELECT r FROM relations ORDER BY r; -- refused
SELECT array_agg(r ORDER BY r::text) FROM relations;
SELECT to_json(r) FROM relations; -- refused
INSERT INTO codes (id, t) SELECT 3, 'codes'::regclass; -- refused
COPY (SELECT r FROM relations WHERE r = 'codes'::regclass) TO STDOUT;

-- Named primary keys.
CREATE TABLE named (a int CONSTRAINT first_key PRIMARY KEY, b int NOT NULL);
INSERT INTO named VALUES (1, 1), (1, 2) ON CONFLICT ON CONSTRAINT first_key DO NOTHING;
INSERT INTO named VALUES (1, 1) ON CONFLICT ON CONSTRAINT named_pkey DO NOTHING;
CREATE TABLE copied (LIKE named INCLUDING ALL);
ALTER TABLE named RENAME TO renamed;
ALTER TABLE renamed ADD COLUMN c int;
CREATE TABLE pair (a int, b int, CONSTRAINT pair_key PRIMARY KEY (a, b));
SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE contype = 'p' AND connamespace = 'public'::regnamespace;
ALTER TABLE renamed DROP CONSTRAINT first_key;
ALTER TABLE renamed ADD CONSTRAINT second_key PRIMARY KEY (b);
ALTER TABLE pair DROP COLUMN b;
ALTER TABLE pair ADD PRIMARY KEY (a);
SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'public';

-- Types that are held in another form.
CREATE TABLE unbounded (c bpchar); -- refused
SELECT 'a  '::bpchar; -- refused
SELECT t::bpchar FROM codes; -- refused
SELECT 'a'::bpchar;
SELECT 'a  '::bpchar = 'a', t::bpchar::text FROM codes;
CREATE TABLE greatest_code AS SELECT max(c) AS c FROM codes;
SELECT c FROM greatest_code;
SELECT ARRAY['codes'::regclass]::regclass[], ARRAY['codes'::regclass]::text;
SELECT n, a FROM (VALUES (1, ARRAY['codes'::regclass, NULL, 'pg_class'::regclass]), (2, NULL), (3, '{}'::regclass[])) v (n, a) ORDER BY n DESC;
WITH w AS MATERIALIZED (SELECT 1 AS n) SELECT g, ARRAY['codes'::regclass] FROM w, generate_series(1, 50) g ORDER BY -g LIMIT 20;
SELECT array_agg(atttypid::regtype ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'codes'::regclass AND attnum > 0;
SELECT 'codes'::regclass = ANY (ARRAY['codes'::regclass]::regclass[]);
SELECT pg_typeof(c) = 'char'::regtype, pg_typeof(id) IN ('int4'::regtype), pg_typeof(t)::text, pg_typeof(1.5)::oid, pg_typeof(NULL)::text, pg_typeof(ARRAY[id])::text FROM codes;
SELECT pg_typeof(1) = 'int4';

-- Intervals that are equal, but not interchangeable.
CREATE TABLE plans (id int PRIMARY KEY, period interval, started timestamp);
INSERT INTO plans VALUES (1, '1 month', '2024-02-01'), (2, '30 days', '2024-02-01'), (3, '720 hours', '2024-01-31'), (4, NULL, '2024-03-01 12:00');
SELECT started + interval '1 month', started + interval '30 days', CASE WHEN id > 1 THEN interval '720 hours' END FROM plans;
SELECT max(started + interval '1 year'), max(started + interval '360 days') FROM plans;
SELECT id FROM plans WHERE (started + interval '1 month' > '2024-03-01' AND id = 3) OR (started + interval '30 days' > '2024-03-01' AND id = 1);
SELECT id, count(*) OVER (ORDER BY started RANGE '1 month' PRECEDING), count(*) OVER (ORDER BY started RANGE '30 days' PRECEDING) FROM plans;
SELECT id, period, (SELECT count(*) FROM plans q WHERE q.started < p.started + p.period) FROM plans p ORDER BY id;
SELECT id FROM plans p WHERE EXISTS (SELECT FROM plans q WHERE q.id = 4 AND q.started < p.started + p.period);
SELECT id, l.* FROM plans p LEFT JOIN LATERAL (SELECT max(q.started + p.period) FROM plans q) l ON true;
SELECT id, g FROM plans, generate_series(started, '2024-04-01', period) g;
UPDATE plans p SET started = (SELECT min(q.started) + p.period FROM plans q WHERE q.id = 1) RETURNING *;
