-- Joins, windows, grouping and aggregates, in forms that DuckDB or one of its optimizer rules evaluates differently.
CREATE TABLE large AS SELECT g AS id, g % 100 AS k, nullif(g % 2, 0) AS d FROM generate_series(1, 300000) g;
INSERT INTO large SELECT -g, g, NULL FROM generate_series(1, 99) g;
CREATE TABLE small (id int, k int, tags text[], f float8, i interval, t text);
INSERT INTO small VALUES (1, 1, '{a,b}', 0, '40 days', 'İ'), (2, 1, '{d,c}', '-0', '1 month', 'x'), (3, NULL, '{e}', 'nan', '1000 hours', 'y');
-- Anti-joins and inequality joins.
SELECT count(*) FROM small a LEFT JOIN small b ON b.id = a.id AND b.k IS NULL WHERE b.id IS NULL;
SELECT count(*) FROM large a LEFT JOIN (SELECT id, max(d) AS d FROM large WHERE id < 200000 GROUP BY 1) b ON b.id = a.id AND b.d IS NULL WHERE b.id IS NULL;
CREATE TABLE points AS SELECT g AS id, 3 AS x, 3 AS y, 3 AS z FROM generate_series(1, 1500) g UNION ALL SELECT 0, NULL, NULL, NULL;
CREATE TABLE ranges AS SELECT g AS id, 0 AS x, 9 AS y, 0 AS z FROM generate_series(1, 1500) g UNION ALL SELECT 9999, 0, 8, 8;
SELECT count(*), count(b.id) FROM points a LEFT JOIN ranges b ON a.x > b.x AND a.y < b.y AND a.z < b.z AND a.id + b.id > 0;
SELECT count(*), count(a.id) FROM points a RIGHT JOIN ranges b ON a.x > b.x AND a.y < b.y AND a.z <> b.z + 3 AND a.id + b.id > 0;
-- Windows.
SELECT min(id), max(id) FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY CASE WHEN id > 0 THEN id END) AS r FROM large) s WHERE r = 1;
SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id > 0 ORDER BY k) AS r FROM (SELECT * FROM small WHERE id = 3 UNION ALL SELECT * FROM small WHERE id = 1) u) s WHERE r = 1;
WITH s AS MATERIALIZED (SELECT id, row_number() OVER (PARTITION BY k ORDER BY id) - 1 AS r FROM small) SELECT * FROM s WHERE r <= 1;
SELECT id, f FROM (SELECT *, row_number() OVER (PARTITION BY f ORDER BY id) AS r FROM small) s WHERE r <= 2;
SELECT id FROM (SELECT id, row_number() OVER () AS r FROM (SELECT id FROM large ORDER BY id DESC) s) s WHERE r = 1;
SELECT id, lag(id) OVER (), last_value(id) OVER (), rank() OVER (), sum(id) OVER (), sum(id) OVER (ROWS 1 PRECEDING), array_agg(id) OVER () FROM (SELECT id FROM small ORDER BY -id) s;
SELECT max(r) FROM (SELECT dense_rank() OVER () AS r FROM (SELECT id FROM small WHERE id > 5 UNION ALL SELECT id FROM large) u) s;
SELECT max(r) FROM (SELECT dense_rank() OVER (ORDER BY 1::int) AS r FROM (SELECT id FROM small WHERE id > 5 UNION ALL SELECT id FROM large) u) s;
SELECT id, ntile(k + 1) OVER (PARTITION BY k ORDER BY id), ntile((SELECT 2)) OVER (ORDER BY id) FROM small;
SELECT ntile(id) OVER (ORDER BY id DESC) FROM small; -- refused
SELECT mode(id) OVER () FROM small;
-- Set-returning functions follow DISTINCT ON and ORDER BY, unless a key uses one.
SELECT DISTINCT ON (k) k, unnest(tags) FROM small ORDER BY k, id DESC;
SELECT DISTINCT ON (k) k, unnest(tags) AS tag FROM small ORDER BY k, tag DESC;
SELECT DISTINCT k, unnest(tags || tags) FROM small ORDER BY 1, 2;
SELECT ARRAY(SELECT generate_series(1, 20) FROM small ORDER BY id DESC LIMIT 10);
SELECT k, generate_series(3, 1, -1) FROM small ORDER BY k;
SELECT id, unnest(tags), generate_series(1, 3) FROM small ORDER BY id DESC LIMIT 7 OFFSET 1;
SELECT 1 AS one, unnest(ARRAY[3, 1, 2]) ORDER BY 1;
SELECT k, unnest(array_agg(id ORDER BY id DESC)) FROM small GROUP BY k ORDER BY count(*);
-- Grouping.
SELECT k AS a, k AS b FROM small GROUP BY a, ROLLUP (b); -- refused
SELECT k AS a, k AS b, id FROM small GROUP BY a, b, ROLLUP (id);
SELECT k, (array_agg(id))[1] FROM (SELECT * FROM large ORDER BY k, id DESC) s GROUP BY k;
SELECT string_agg(DISTINCT 'x', ','), string_agg(DISTINCT ',', ','), array_agg(DISTINCT 1) FROM small;
SELECT percentile_cont(ARRAY[0.25, NULL]) WITHIN GROUP (ORDER BY id DESC), percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY id) FROM small;
SELECT percentile_cont('{}'::float8[]) WITHIN GROUP (ORDER BY id), percentile_cont(NULL::float8[]) WITHIN GROUP (ORDER BY id) FROM small;
SELECT percentile_cont(0) WITHIN GROUP (ORDER BY id DESC), percentile_cont(ARRAY[0]) WITHIN GROUP (ORDER BY id DESC), percentile_cont(ARRAY[0, 1]) WITHIN GROUP (ORDER BY id DESC) FROM small;
-- Comparisons.
SELECT greatest(i, '1 month'), least(i, '35 days'), greatest(ARRAY[i], ARRAY[interval '1 month']), greatest(f, 0), least(f, 0) FROM small;
SELECT min(i), max(i), max(ARRAY[i]) FROM small;
SELECT * FROM (SELECT interval '24 hours' AS i EXCEPT SELECT interval '1 day') s WHERE i::text = '24:00:00';
SELECT * FROM (SELECT f FROM small WHERE id = 2 EXCEPT ALL SELECT f FROM small WHERE id = 1) s WHERE f::text = '-0';
SELECT id, -f < 'nan', -f > 1, -f::real <= 1::real FROM small;
SELECT 'i' ILIKE t FROM small;
SELECT id FROM small WHERE tags BETWEEN '{a}' AND '{e}';
SELECT a.id, b.id FROM small a JOIN small b ON a.tags > b.tags AND a.tags <= '{z}' AND a.tags > '{b}';
CREATE TABLE times AS SELECT CASE WHEN id = 1 THEN timestamp 'infinity' WHEN id > 2 THEN '2024-01-01' END AS v FROM large;
SELECT count(v::date = 'infinity' OR v::date = 'infinity'), count(v::date = '2024-01-01'), count(*) FILTER (WHERE v::date = 'infinity') FROM times;
-- Floating-point aggregates.
SELECT sum(f), sum(f::real), avg(f) FROM small WHERE id = 2;
SELECT sum(f) FROM small WHERE id < 3;
SELECT sum(3e38::real) FROM small;
SELECT var_pop(f), stddev_pop(f), var_samp(f), covar_pop(f, 1), regr_sxx(1, f), regr_syy(1, f), corr(f, f) FROM small WHERE id = 3;
SELECT var_samp(f), stddev(id + 'infinity'::float8), regr_slope(f, id), regr_avgx(id, 'infinity') FROM small;
SELECT sum(x ORDER BY x)::int8 FROM (VALUES (1e16::float8), (1), (1)) v(x);
CREATE TABLE samples (x float8, y float8);
INSERT INTO samples VALUES (1700000000001, 1), (1700000000002, 3), (1700000000004, 4), (1700000000005, 9), (NULL, 2);
SELECT var_samp(x), stddev_pop(x), var_pop(DISTINCT x)::numeric(20, 12) FROM samples;
SELECT corr(y, x)::numeric(20, 12), covar_samp(y, x)::numeric(20, 12), regr_slope(y, x)::numeric(20, 12), regr_r2(y, x)::numeric(20, 12), regr_intercept(y, x)::numeric(20), regr_count(y, x), regr_avgy(y, x) FROM samples;
SELECT regr_slope(y, 1), regr_intercept(y, 1), regr_r2(1, y), corr(1, y), regr_sxy(y, NULL) FROM samples;
SELECT y, (stddev(x) OVER (ORDER BY y ROWS 2 PRECEDING))::numeric(20, 12) FROM samples;
CREATE TABLE pairs (id int, x float8, y float8);
INSERT INTO pairs VALUES (1, 7.8, 11), (2, 99.097, 22.3), (3, 0.09561, NULL), (4, 324.78, 35.1), (5, NULL, 4), (6, 27, 0.7), (7, 10, 1), (8, 1, 0.1);
SELECT var_pop(x)::text, variance(x)::text, stddev(x::real)::text FROM pairs;
SELECT stddev_pop(x ORDER BY y DESC)::text FROM pairs;
SELECT id % 2, concat_ws(' ', corr(y, x), covar_pop(y, x), covar_samp(y, x), regr_slope(y, x), regr_intercept(y, x), regr_r2(y, x), regr_sxx(y, x), regr_syy(y, x), regr_sxy(y, x), regr_avgx(y, x), regr_avgy(y, x)) FROM pairs GROUP BY 1;
SELECT id, (covar_samp(y, x) OVER (ORDER BY id))::text, (variance(x) OVER ())::text, (sum(x::real) OVER (ORDER BY id ROWS 2 PRECEDING))::text FROM pairs;
SELECT id % 2, corr(y, x)::numeric(20, 9), var_pop(x)::numeric(20, 6), sum(id::real), stddev(CASE WHEN id = 1 THEN 'infinity' ELSE x END) FROM pairs GROUP BY ROLLUP (1);
SELECT i, (regr_slope(i * i, i) OVER w)::numeric(20, 6), sum(i::real) OVER w FROM generate_series(1, 100) i WINDOW w AS (ORDER BY i ROWS 40 PRECEDING);
SELECT var_pop(x * 1e200) FROM pairs;
SELECT sum(x ORDER BY x DESC)::text, sum(x ORDER BY x)::text FROM (VALUES (16777216::real), (1), (1)) v (x);
SELECT sum(0.1::real)::text FROM pairs;
SELECT sum(x ORDER BY x DESC) FROM (VALUES (3e38::real), (3e38), (-3e38)) v (x);
SELECT id % 2, (percentile_cont(0.37) WITHIN GROUP (ORDER BY x))::text, (percentile_cont(0.9) WITHIN GROUP (ORDER BY y DESC) FILTER (WHERE id > 1))::text FROM pairs GROUP BY 1;
SELECT f, (percentile_cont(f) WITHIN GROUP (ORDER BY x))::text, (percentile_cont(f) WITHIN GROUP (ORDER BY 7 + 0 * x))::text FROM pairs, (SELECT i / 100::float8 FROM generate_series(0, 100) i) s (f) GROUP BY f;
SELECT (percentile_cont(ARRAY[0.99, 0, 0.333, NULL, 0.5, 1]) WITHIN GROUP (ORDER BY CASE i % 500 WHEN 0 THEN NULL WHEN 1 THEN 'NaN' ELSE sin(i % 700) END))::text FROM generate_series(1, 5000) i;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY x), percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY x), percentile_cont(0.5) WITHIN GROUP (ORDER BY y) FILTER (WHERE y < 0) FROM pairs WHERE id = 5;
SELECT id, greatest(-(0 * x)::real, -1::real)::text, least(x::real, y::real)::text FROM pairs;
-- Functions of the C library.
SELECT id, concat_ws(' ', cbrt(x), cosh(x), sinh(x), tanh(y), exp(x), ln(x), log(x), sin(x), tan(x), cot(x), asinh(x), acosh(x + 1), atanh(1 / (x + 1)), atan2(x, y), x ^ y), cbrt(x) = cbrt(10.0) FROM pairs;
SELECT cot('infinity');
SELECT acosh(0.5);
SELECT radians(5e-324);
SELECT width_bucket(0.7::float8, 1e308, -1e308, 10);
-- DISTINCT applies to the values, not to their squares or fields.
SELECT var_pop(DISTINCT i), stddev(DISTINCT i::int8), variance(DISTINCT i * 1.5), stddev_pop(DISTINCT i / 7.0), var_samp(DISTINCT i) FILTER (WHERE i > 3) FROM (VALUES (-3), (3), (3), (1), (NULL)) v (i);
SELECT sum(DISTINCT i), avg(DISTINCT i), avg(DISTINCT i) FILTER (WHERE i IS NULL) FROM (VALUES (interval '1 day 1 hour'), ('1 day 2 hours'), ('1 day 2 hours'), (NULL)) v (i);
SELECT sum(interval '9000000000000000000 microseconds') FROM pairs;
-- Bigints of 19 digits.
CREATE TABLE wide (k int, x int8, n numeric);
INSERT INTO wide VALUES (1, 2000000000000000000, 1), (1, 2000000000000000003, 1.5), (2, -9000000000000000000, 2), (3, 7, 7.0), (4, NULL, 1);
SELECT avg(x) FROM wide;
SELECT k, avg(x), avg(x)::int8, round(avg(DISTINCT x)), avg(x) / 1000 FROM wide GROUP BY k HAVING count(*) > 0 ORDER BY k;
SELECT x > n, n >= x, x = n, x IS DISTINCT FROM n, x IN (n, 1.5), x IN (SELECT n FROM wide), n < 1e20 FROM wide;
SELECT k FROM wide WHERE n BETWEEN k / 2.0 AND 5 AND n + 1 BETWEEN 2 AND 2.5;
SELECT k * 2000000000 FROM wide;
-- Arrays as join keys, after a constant key and beside NULL keys.
CREATE TABLE keyed AS SELECT g, nullif(g % 7, 0) AS e, CASE WHEN g % 3 > 0 THEN ARRAY[g % 5] END AS a FROM generate_series(1, 300) g;
SELECT count(r.g) FROM keyed l LEFT JOIN (SELECT 1 AS one, * FROM keyed) r ON l.e = r.one AND l.a = r.a;
SELECT count(*) FROM keyed l WHERE EXISTS (SELECT FROM (SELECT 1 AS one, * FROM keyed) r WHERE l.e = r.one AND l.a = r.a);
SELECT g, e NOT IN (SELECT r.e FROM keyed r WHERE r.a = l.a AND r.g < 12) FROM keyed l;
CREATE TABLE arrays (id int, t text[], f float8[], i interval[], n numeric[], d numeric(5, 2)[]);
INSERT INTO arrays VALUES (1, '{a}', '{0}', '{1 day}', '{1.0}', '{1}'), (2, '{a,NULL}', '{-0}', '{24 hours}', '{1.00}', '{1,2}'), (3, '{a,""}', '{nan}', '{23 hours}', '{NULL}', '{NULL}'), (4, '{}', '{NULL}', '{1 day -1 hour}', '{}', '{-1}'), (5, NULL, NULL, NULL, NULL, NULL);
SELECT a.id, b.id, a.t < b.t, a.t = b.t, a.t IS DISTINCT FROM b.t, a.f <= b.f, a.i = b.i, a.i < b.i, a.n >= b.n, a.n = b.d, a.d < b.d::numeric(9, 4)[], a.t IN (b.t, '{a}') FROM arrays a, arrays b;
-- Intervals as sort keys.
SELECT array_agg(id ORDER BY i), ARRAY(SELECT id FROM small ORDER BY i DESC), string_agg(t, '' ORDER BY i), percentile_disc(0) WITHIN GROUP (ORDER BY i) FROM small;
SELECT DISTINCT ON (k) id FROM small ORDER BY k, i;
SELECT id FROM small ORDER BY i LIMIT 1;
SELECT id FROM small ORDER BY ARRAY[i];
