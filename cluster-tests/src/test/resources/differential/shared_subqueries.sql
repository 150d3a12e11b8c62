-- Subqueries that could choose among tied rows, and whose value is used several times.
CREATE TABLE source (k int, day int, n numeric, d numeric(30,3), f float8, r real, c char(4), v varchar(5), y bytea, z timestamptz, t time, i interval, j json, b jsonb, a text[], u uuid, o bool);
INSERT INTO source VALUES (1, 2, 1.500, 1e25, 0.1::float8 + 0.2, '-0', 'a', ' b ', '\x00ff', '1890-01-01 00:00:00.000001Z', '24:00', '-1 mon 3 days -1 us', '{"a":  1, "a": 2}', '[1.0]', '{NULL,"NULL",""}', md5('1')::uuid, true), (2, 1, -1, 0, 'NaN', 0.1, '', '', '', 'infinity', '00:00', '0', 'null', 'null', '{}', NULL, false);
INSERT INTO source (k, day) VALUES (1, 1), (3, 0);
CREATE TABLE target (LIKE source, PRIMARY KEY (k));
INSERT INTO target (k, day) SELECT generate_series(1, 4), 9;
SET TimeZone = 'Asia/Kolkata';
UPDATE target SET (n, d, f, r, c, v, y, z, t, i, j, b, a, u, o) = (SELECT n, d, f, r, c, v, y, z, t, i, j, b, a, u, o FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1) RETURNING *;
UPDATE target SET (v, c, n, day) = (SELECT c, v, day / 3.0, 2.5 FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1) RETURNING *;
UPDATE target SET (v, f) = (SELECT string_agg(v, ''), sum(r) FROM source WHERE k = target.k) RETURNING *;
UPDATE target SET (day, n) = (SELECT day, n FROM source WHERE k = target.k LIMIT 2);
INSERT INTO target (k) VALUES (1), (3), (5) ON CONFLICT (k) DO UPDATE SET (day, n) = (SELECT 10 / day, n FROM source WHERE k = excluded.k ORDER BY day DESC LIMIT 1) WHERE target.k <> 3 RETURNING *;
MERGE INTO target USING generate_series(2, 6) g ON k = g WHEN MATCHED AND g <> 3 THEN UPDATE SET (day, n) = (SELECT 10 / day, n FROM source WHERE k = g ORDER BY day DESC LIMIT 1) WHEN NOT MATCHED THEN INSERT (k) VALUES (g) RETURNING target.*;
SELECT k, (k, 1) < (SELECT k, day FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1) FROM target;
SELECT k, CASE (SELECT n FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1) WHEN 1.5 THEN 'a' WHEN -1 THEN 'b' END FROM target;
SELECT k, k = 3 OR nullif((SELECT 2 / day FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1), 1) IS NULL FROM target;
SELECT k FROM target WHERE (SELECT n FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1) BETWEEN 0 AND 2;
SELECT k FROM target WHERE k BETWEEN SYMMETRIC (SELECT k FROM source ORDER BY day LIMIT 1) AND (SELECT k + 1 FROM source ORDER BY day DESC LIMIT 1);
SELECT k, (k, (SELECT n FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1)) IN ((1, 0), (2, -1), (1, 1.5)) FROM target;
SELECT k, coalesce(nullif(k, k), (SELECT n FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1)) FROM target ORDER BY 2, 1;
SELECT sum(k + 1) FILTER (WHERE (SELECT o FROM source WHERE k = target.k ORDER BY day DESC LIMIT 1)) FROM target;
SELECT k, g FROM target, generate_series(1, nullif((SELECT k FROM source WHERE k = target.k LIMIT 1), 2)) g;
VALUES (CASE (SELECT k FROM source ORDER BY day LIMIT 1) WHEN 1 THEN (SELECT max(1 / day) FROM source) WHEN 3 THEN 3 END), (0);
SELECT k, (k + floor(random()), day) < (2, 11), (NULL::int, random(0, 1)) <= (k, 1) FROM target;
SELECT nullif(c, 'x'::text) || '|', nullif(c, 'x'::name) LIKE '%a', nullif(c, 'x'), nullif(c, v) FROM source;
-- include: uncorrelated_inputs
