-- A volatile operand is evaluated once, and only the chosen result is evaluated.
CREATE TABLE t (id int PRIMARY KEY, zero int, a int, label text, day date);
INSERT INTO t SELECT n, 0, n % 3, 'k' || n % 2, date '2024-01-01' + n FROM generate_series(1, 300) n;
SELECT DISTINCT CASE floor(random() * 2)::int WHEN 0 THEN 10 WHEN 1 THEN 11 WHEN 2 THEN 1 / zero ELSE label::int END FROM t;
SELECT DISTINCT CASE floor(random() * 2) WHEN zero THEN ARRAY[label] WHEN NULL THEN NULL WHEN zero + 1 THEN '{}' END FROM t;
SELECT DISTINCT CASE random() < 0.5 WHEN true THEN CASE floor(random() * 2)::text WHEN '0' THEN label WHEN '1' THEN 'b' END WHEN false THEN 'c' END FROM t;
SELECT DISTINCT CASE floor(random() * 2)::int WHEN (SELECT min(zero) FROM t) THEN (SELECT a FROM t u WHERE u.id = t.id) WHEN 1 THEN (a IN (SELECT zero FROM t))::int + 5 ELSE (SELECT id FROM t) END FROM t;
SELECT CASE (SELECT floor(random() * 2)::int) WHEN 0 THEN 1 WHEN 1 THEN 1 END;
SELECT count(*) FROM t WHERE CASE floor(random() * 2)::int WHEN 0 THEN a = 1 WHEN 1 THEN a = 1 ELSE 1 / zero = 1 END;
SELECT count(*) FROM t LEFT JOIN t u ON t.id = u.id AND CASE floor(random() * 2)::int WHEN t.zero THEN true WHEN u.zero + 1 THEN true END WHERE u.id IS NULL;
SELECT CASE floor(random() * 2)::int WHEN 0 THEN 1.5 WHEN 1 THEN 2.25 END FROM t GROUP BY CASE floor(random() * 2)::int WHEN 0 THEN 1.5 WHEN 1 THEN 2.25 END;
SELECT DISTINCT nullif(floor(random() * 2)::int, 1), nullif(floor(random() * 2)::int, 0.0) FROM t;
UPDATE t SET a = CASE floor(random() * 2)::int WHEN 0 THEN a WHEN 1 THEN a ELSE 1 / zero END;
-- Grouping.
SELECT grouping(CASE a WHEN 1 THEN 2 END) FROM t GROUP BY GROUPING SETS ((CASE a WHEN 1 THEN 2 END), (CASE WHEN a = 1 THEN 2 END)); -- refused
SELECT count(*) FROM t GROUP BY CUBE (nullif(a, 1) + 1, CASE WHEN a = 1 THEN NULL ELSE a END + 1); -- refused
SELECT CASE a WHEN 1 THEN 2 END AS k, label, count(*) FROM t GROUP BY GROUPING SETS ((k), (CASE a WHEN 1 THEN 2 END, label));
SELECT ARRAY(SELECT percentile_disc(f) WITHIN GROUP (ORDER BY id) FROM (VALUES (0.3), (0.7)) v(f) GROUP BY f) FROM t;
SELECT (SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY id)) FROM t;
SELECT f, (SELECT percentile_disc(f) WITHIN GROUP (ORDER BY id) FROM t), (SELECT percentile_disc(f) WITHIN GROUP (ORDER BY 1 + 1)) FROM (VALUES (0.3), (0.7)) v(f);
-- National character literals.
SELECT n'b' || 'c', N'a ' = 'a', length(N'a '), pg_typeof(N'a')::text, N'2024-01-02'::date;
SELECT N'a b', 'a b'::bpchar;
SELECT N'a '; -- refused
SELECT N'1' + 1;
INSERT INTO t (id, label) VALUES (301, N'é '), (302, N'it''s') RETURNING label;
-- A view may depend on a primary key.
CREATE VIEW grouped AS SELECT id, label FROM t GROUP BY id;
CREATE VIEW nested AS SELECT count(*) FROM grouped;
CREATE VIEW independent AS SELECT id, max(label), N'a ' = 'a' AS is_padded FROM t GROUP BY id;
ALTER TABLE t DROP CONSTRAINT t_pkey;
SELECT * FROM nested;
ALTER TABLE t DROP CONSTRAINT t_pkey CASCADE;
SELECT viewname FROM pg_views WHERE schemaname = 'public';
SELECT * FROM independent WHERE id = 1;
-- Statements that PostgreSQL rejects, and similar ones that it accepts.
SELECT lag('a') OVER ();
SELECT nth_value(NULL, 2) OVER ();
CREATE INDEX ON t ((day::text));
CREATE INDEX ON t ((label::timestamp));
CREATE INDEX ON t ((day::timestamptz));
CREATE TABLE zoned (at timestamptz);
CREATE INDEX ON zoned ((at::date));
CREATE INDEX ON zoned (at) WHERE at > '2024-01-01' AND at < '2025-01-01'::timestamptz;
CREATE INDEX ON t ((id::text), (day::timestamp)) WHERE day > '2024-01-01'::date;
SET custom."a-b" = 1;
SELECT set_config('custom..a', '1', false);
SELECT set_config('Custom.é$1.b_', '1', false);
SELECT current_setting('custom.a-b', true);
SHOW custom."a-b";
VACUUM (analyze, quick) t;
ANALYZE (full) t;
VACUUM (buffer_usage_limit 120) t;
VACUUM (analyze true, index_cleanup auto, parallel 0, buffer_usage_limit '1 MB', skip_locked) t;
CREATE TABLE tuned (a int) WITH (fillfactor = 30, fillfactor = 40);
CREATE TABLE tuned (a int) WITH (autovacuum_enabled = 12);
CREATE TABLE tuned (a int) WITH (autovacuum_analyze_scale_factor = -10.0);
CREATE TABLE tuned (a int) WITH (autovacuum_vacuum_threshold = 'many');
CREATE TABLE tuned (a int) WITH (autovacuum_enabled = off, toast.autovacuum_enabled, autovacuum_vacuum_scale_factor = '0.1', fillfactor = 70);
CREATE UNLOGGED TABLE pg_temp.scratch (a int);
