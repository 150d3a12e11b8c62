CREATE TABLE t (id int PRIMARY KEY, n int, code char(3), label text, name varchar(5), epoch float8, position bytea);
INSERT INTO t SELECT i, 16777215 + i % 4, chr(97 + i % 3), chr(97 + i % 2) || ' ', chr(97 + i % 2) || ' ', 1700000000 + i * 600, convert_to(i::text, 'UTF8') FROM generate_series(1, 1200 + :bulk_rows) i;
-- Only the items of an IN list that read no column get a common type, and the operand keeps its own.
SELECT id, n IN (16777216, 0.5::real), n::numeric NOT IN (16777216, 0.5::real), n IN (16777217, id::real), n::real IN (16777217, 1) FROM t WHERE id < 9;
SELECT id, code IN (label, 'x'), code IN (label, 'x', 'c'), code IN ('a '::text, 'x'), code IN (name, label), name IN ('a'::char(3), 'x'), label IN ('a'::char(3), 'b ') FROM t WHERE id < 9;
SELECT id, (SELECT 16777217 IN (n, 0.5::real)) FROM t WHERE id < 9;
-- Occurrences of one subquery match each other.
SELECT (SELECT n FROM t o WHERE o.id = t.id), count(*) FROM t WHERE id < 9 GROUP BY GROUPING SETS (((SELECT n FROM t o WHERE o.id = t.id), id), ((SELECT x.n FROM t x WHERE (x.id = t.id))));
SELECT (SELECT n FROM t o WHERE o.id = t.id), count(*) FROM t WHERE id < 9 GROUP BY GROUPING SETS (((SELECT n FROM t o WHERE o.id = t.id), id), ((SELECT o.n FROM t o WHERE (id = t.id))));
WITH a AS MATERIALIZED (SELECT 1 AS v), b AS MATERIALIZED (SELECT 2 AS v) SELECT (TABLE a), (TABLE b), (TABLE a) + (TABLE b), (SELECT id), (SELECT n), (SELECT min(id) FROM t), (SELECT min(n) FROM t) FROM t WHERE id = 2;
SELECT DISTINCT ON ((SELECT max(n) FROM t o WHERE o.id = t.id)) (SELECT max(n) FROM t o WHERE o.id = t.id) FROM t ORDER BY (select MAX(n) from t o where o.id=t.id);
SELECT DISTINCT (SELECT n FROM t o WHERE o.id = t.id) FROM t ORDER BY (SELECT n FROM t o WHERE o.id = t.id);
SELECT EXISTS (SELECT FROM t o WHERE o.id = t.id * 2), count(*) FROM t GROUP BY EXISTS (SELECT FROM t o WHERE o.id = t.id * 2);
SELECT array_agg(DISTINCT (SELECT n FROM t o WHERE o.id = t.id) ORDER BY (SELECT n FROM t o WHERE o.id = t.id)) FROM t;
SELECT (SELECT 1), (SELECT 2), (SELECT 'a'), (SELECT 'A'), (SELECT 1) + sum((SELECT 1)), (SELECT random()) = (SELECT random()) FROM t;
-- Constant keys in GROUPING, and several subqueries as the arguments of one function.
SELECT scenario, code, grouping(scenario, code), count(DISTINCT id) FROM (SELECT 'actual' AS scenario, * FROM t) s GROUP BY ROLLUP (scenario, code);
SELECT (SELECT array_agg(id ORDER BY id) FROM t)[(SELECT count(*) / 2 FROM t)], left((SELECT max(label) FROM t), (SELECT min(id) FROM t));
SELECT id, substr((SELECT label FROM t o WHERE o.id = t.id + 1), (SELECT min(id) FROM t), (SELECT id FROM t o WHERE o.id = t.id - 1)) FROM t WHERE id < 9;
SELECT CASE floor(random()) WHEN (SELECT 1) THEN 'a' WHEN (SELECT 0) THEN (SELECT 'b') END, floor(random()) IN ((SELECT 1), (SELECT 0));
CREATE TABLE applied AS SELECT position FROM t WHERE id = 998;
INSERT INTO applied SELECT position FROM t, (SELECT max(position) AS watermark FROM applied) w WHERE position > watermark;
-- An index of a function must not resolve a zone abbreviation without the session.
SET TimeZone = 'Asia/Kolkata';
SELECT count(*), min(id) FROM t WHERE date_trunc('day', to_timestamp(epoch) AT TIME ZONE 'IST') = '2023-11-16';
SELECT count(*), min(id) FROM t WHERE date_trunc('day', to_timestamp(epoch), 'IST') = '2023-11-16';
SELECT '中' ~* '[[:upper:]]', '中' ~* '[^[:lower:]]', '中' ~ '[[:upper:]]', 'a' ~* '[[:upper:]]';
-- Neither an unused subquery nor a path into an empty document is evaluated.
SELECT id FROM (SELECT id, (SELECT o.id FROM t o WHERE o.n = t.n) AS unused FROM t WHERE id < 3) s;
SELECT id, next_id FROM (SELECT id, (SELECT o.id FROM t o) AS unused, (SELECT o.id FROM t o WHERE o.id = t.id + 1) AS next_id FROM t WHERE id < 3) s;
SELECT '[]'::jsonb #- '{a}', '{}'::jsonb #- '{NULL}', jsonb_set('[]', '{a}', '1', false), jsonb_set('{}', '{a}', '1');
CREATE TABLE refused (a int CHECK (a > 0) NO INHERIT); -- refused
CREATE TABLE refused (a int, CHECK (a > 0) NOT ENFORCED); -- refused
CREATE TABLE refused (a int NOT NULL NO INHERIT); -- refused
CREATE TABLE refused (a int, NOT NULL a); -- refused
-- A frame offset from a subquery.
SELECT id, sum(id) OVER (ORDER BY id RANGE (SELECT NULL::int) PRECEDING) FROM t WHERE id < 4;
SELECT id, sum(id) OVER (ORDER BY id ROWS (SELECT NULL::int) PRECEDING) FROM t WHERE id < 4;
SELECT id, sum(id) OVER (ORDER BY id RANGE (SELECT 1) PRECEDING), sum(id) OVER (ORDER BY id ROWS (SELECT 1) PRECEDING) FROM t WHERE id < 4;
-- A volatile condition guards a cast.
SELECT count(*) FROM t WHERE id = 4 AND random() < 0 AND label::int = 1;
-- Two constant bounds on a numeric without a scale.
CREATE TABLE amounts AS SELECT id, nullif(id, 3) / 8.0 AS amount FROM t;
SELECT id FROM amounts WHERE coalesce(amount, 1) BETWEEN 1.0 AND 1.5;
SELECT id FROM amounts WHERE -1 < amount AND 0.5 >= amount;
SELECT id FROM amounts WHERE amount BETWEEN 0.125000000000000000000000001 AND 0.500000000000000000000000001;
-- The elements of a jsonb array are equal whatever the scale of their numbers.
SELECT a @> '{1.0}', a <@ '{1.00}', a && '{1.0}', array_position(a, '1.0'), array_remove(a, '1.0'), array_replace(a, '1.0', '2'), '1.0' = ANY (a), '1.0' <> ALL (a) FROM (VALUES ('{1}'::jsonb[]), ('{10,NULL}')) v(a);
SELECT '1.0' = ANY (a) FROM (VALUES ('{1}'::jsonb[]), ('{10}')) v(a);
SELECT array_sort('{10,NULL,9}'::jsonb[]);
SELECT array_sort('{10,9}'::json[]);
WITH documents AS (SELECT unnest(ARRAY['[]', 'null', '"a"', '"B"', '9', '10.0', '-1', 'true', 'false', '[[]]', '[null]', '[2]', '[1, 1]', '{}', '{"b": 1}', '{"aa": 1}', '{"b": 10}', '{"b": 9}', '{"b": 1, "aa": 2}', '{"c": 1, "aa": 1}', NULL]::jsonb[]) AS document) SELECT a.document, b.document, greatest(a.document, b.document), least(ARRAY[a.document], ARRAY[b.document, '1']) FROM documents a, documents b;
SELECT max(ARRAY[to_jsonb(i)]) FROM generate_series(9, 10) i; -- refused
-- FILTER does not apply to direct arguments.
SELECT i % 3, percentile_disc(95 / 100.0) WITHIN GROUP (ORDER BY i) FILTER (WHERE i % 3 > 0), string_agg(DISTINCT (i % 2)::text, chr(44)) FILTER (WHERE i > 1) FROM generate_series(1, 100) i GROUP BY ROLLUP (1);
-- An empty group is no anchor.
SELECT s ~ '(?:)abc', s !~ 'abc(?:)', s ~ '^(?:)' FROM (SELECT i || 'abc' || i AS s FROM generate_series(1, 3) i) names;
-- A CASE that takes one branch for whole chunks, above a join.
CREATE TABLE positions AS SELECT i AS id, i % 10 AS day, CASE WHEN i / 5000 % 2 = 0 THEN 'EUR' ELSE 'USD' END AS currency FROM generate_series(0, 299999) i;
CREATE TABLE rates AS SELECT i AS day, i + 5 AS rate FROM generate_series(0, 9) i;
SELECT count(*), sum(rate) FROM (SELECT id, CASE WHEN currency = 'USD' THEN 1 ELSE rate END AS rate FROM positions JOIN rates USING (day)) converted WHERE id * rate % 997 < 1;
-- NULL is an absent row, not a row of one NULL field.
CREATE TABLE single_labels (label text);
INSERT INTO single_labels VALUES ('a'), (NULL);
CREATE TABLE keyed_rates (id int PRIMARY KEY, amount int);
INSERT INTO keyed_rates VALUES (1, NULL);
SELECT t <> NULL, NULL = t, t IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM t FROM single_labels t;
SELECT n, r = NULL, r IS DISTINCT FROM NULL FROM generate_series(1, 2) n LEFT JOIN keyed_rates r ON id = n ORDER BY n;
SELECT t = 9 FROM single_labels t;
DELETE FROM single_labels t WHERE t <> NULL;
SELECT gcd(12.0, 18.0), gcd(-1.50, 0.4), gcd(0.0, 0), lcm(1.5, 0.40), lcm(0, 2.5), gcd(12::smallint, 18), lcm(4, 6::bigint);
