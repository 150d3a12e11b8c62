CREATE TABLE sales AS SELECT i AS id, (i * 0.01)::numeric(10,2) AS amount, nullif(i % 3, 2) AS kind, i % 2 AS parity, to_jsonb(i) AS document, time '00:00' + i * interval '2 h' AS opened FROM generate_series(1, 11) i;
CREATE TABLE events AS SELECT generate_series(timestamp '2024-01-27', '2024-04-02', '7 h') AS created;
INSERT INTO events VALUES (NULL), ('infinity'), ('infinity'), ('-infinity');
-- A RANGE offset keeps all of its digits.
SELECT id, count(*) OVER (ORDER BY sum(amount) RANGE 0.015 PRECEDING) FROM sales GROUP BY id;
SELECT id, count(*) OVER (ORDER BY amount::numeric(38,2) DESC RANGE BETWEEN '0.014' FOLLOWING AND 0.036 FOLLOWING) FROM sales;
SELECT id, count(*) OVER (ORDER BY amount::numeric(30,2) RANGE 0.05 / 3 PRECEDING) FROM sales;
SELECT id, count(*) OVER (ORDER BY amount RANGE 0.05 / 3 PRECEDING) FROM sales;
SELECT id, count(*) OVER (ORDER BY amount::numeric(37,2) + 100000000000000000000000 RANGE '0.02' PRECEDING) FROM sales;
-- Adding months is not monotonic at the end of a month.
SELECT created, count(*) OVER (ORDER BY created RANGE '1 month' PRECEDING) FROM events;
SELECT created, count(*) OVER (ORDER BY created DESC RANGE BETWEEN '1 month' PRECEDING AND '1 month 1 hour' FOLLOWING) FROM events;
SELECT created, count(*) OVER (ORDER BY created::timestamptz NULLS FIRST RANGE BETWEEN '1 month' PRECEDING AND interval '1 month' * 1 FOLLOWING) FROM events;
SELECT created, count(*) OVER (ORDER BY created::date RANGE '1 month' PRECEDING) FROM events;
-- An offset on a time ignores months and days.
SELECT id, count(*) OVER (ORDER BY opened RANGE '1 day' PRECEDING) FROM sales;
SELECT id, count(*) OVER (ORDER BY opened RANGE BETWEEN '-1 day 2 hours' PRECEDING AND interval '1 month 2 hours' * 2 FOLLOWING) FROM sales;
SELECT id, count(*) OVER (ORDER BY opened RANGE BETWEEN '30 hours' PRECEDING AND '23 hours' FOLLOWING) FROM sales;
SELECT id, count(*) OVER (ORDER BY opened RANGE '1 day -2 hours' PRECEDING) FROM sales;
SELECT count(*) OVER (ORDER BY created RANGE '-1 hour' PRECEDING) FROM events;
-- A grouping key is matched only where it was written.
SELECT kind IS NOT NULL, NOT (kind IS NULL), count(*) FROM sales GROUP BY GROUPING SETS ((kind), (kind IS NULL));
SELECT (kind, parity) IS NULL, kind IS NULL, count(*) FROM sales GROUP BY GROUPING SETS ((kind, parity), (kind IS NULL));
SELECT kind NOT IN (1, 5), kind IN (1, 5), count(*) FROM sales GROUP BY GROUPING SETS ((kind), (kind IN (1, 5)));
SELECT CASE kind WHEN 1 THEN 'one' END, nullif(kind, 1), CASE WHEN kind = 1 THEN 'one' END, count(*) FROM sales GROUP BY GROUPING SETS ((kind), (kind = 1));
-- The direct argument of a percentile is evaluated for each group.
SELECT kind, percentile_disc(kind / 2.0) WITHIN GROUP (ORDER BY id) FROM sales GROUP BY ROLLUP (kind);
SELECT kind, parity, percentile_cont((coalesce(kind, 2) + coalesce(parity, 2)) / 4.0) WITHIN GROUP (ORDER BY kind) FROM sales GROUP BY CUBE (kind, parity);
SELECT percentile_disc(kind / 2.0) WITHIN GROUP (ORDER BY id) FROM sales;
SELECT greatest(document, '5') FROM sales;
SELECT max(ARRAY[document]) OVER () FROM sales; -- refused
SELECT least(ARRAY[document], ARRAY['5'::jsonb]) FROM sales;
SELECT greatest(document::json, '5') FROM sales;
-- A listed key keeps its trailing spaces.
CREATE TABLE codes (code char(4) PRIMARY KEY, uses int);
INSERT INTO codes VALUES ('a', 0), ('b', 0), ('c', 0);
DELETE FROM codes WHERE code = 'a '::text OR code = 'b'::text;
UPDATE codes SET uses = uses + 1 WHERE code = 'a '::text;
UPDATE codes SET uses = uses + 10 WHERE code = ANY (ARRAY['a ', 'c']::text[]);
UPDATE codes SET uses = uses + 100 WHERE code IN ('a ', 'x');
UPDATE codes SET uses = uses + 1000 WHERE code = 'a ' OR code = 'c '::varchar;
SELECT *, nullif(code, 'x'::text), nullif(code, 'x'::varchar), nullif(code, 'x') FROM codes;
-- Only ASCII white space surrounds an array element or a number.
SELECT ('{' || chr(12288) || 'a,b' || chr(8195) || ',' || chr(31) || ', c ,' || chr(12288) || 'NULL}')::text[];
SELECT ('{a}' || chr(12288))::text[];
SELECT (chr(1) || '1')::int;
SELECT ('1.5' || chr(31))::numeric;
SELECT (chr(11) || 'true' || chr(12))::boolean;
-- Equal values can have different forms.
CREATE TABLE forms (id int, zero float8, one numeric, span interval);
INSERT INTO forms VALUES (1, 0, 1.0, '1 mon'), (2, '-0', 1.00, '30 days'), (3, 1, 1, '1 day');
SELECT a.id, b.id FROM forms a JOIN forms b ON a.zero = b.zero WHERE a.zero::text = '0';
SELECT a.id, b.id FROM forms a LEFT JOIN forms b ON a.zero = b.zero WHERE length(a.zero::text) = 2;
SELECT a.id, b.id, b.span FROM forms a JOIN forms b ON a.span = b.span WHERE timestamp '2020-01-01' + a.span = '2020-02-01';
SELECT max(ARRAY[one, id]), min(ARRAY[one, id]), max(DISTINCT ARRAY[one, id]), min(CASE WHEN id > 1 THEN ARRAY[one, id] END) FROM forms;
SELECT id, min(ARRAY[one, id]) OVER (ORDER BY id), max(ARRAY[nullif(id, 2)::numeric(5,1)]) OVER (ORDER BY id) FROM forms;
SELECT max(ARRAY[document]) FROM sales; -- refused

-- A key that equals its operand in every row is still a separate key of a grouping set.
CREATE TABLE labels (id int PRIMARY KEY, label text, is_active boolean);
INSERT INTO labels VALUES (1, 'Ä', true), (2, 'y', false);
SELECT label COLLATE "C", label, grouping(label COLLATE "C", label), lower(label COLLATE "C"), lower(label) FROM labels GROUP BY ROLLUP (label COLLATE "C", label);
SELECT label COLLATE "C", lower(label COLLATE "C"), count(*) FROM labels GROUP BY ROLLUP (label) ORDER BY label COLLATE "C";
SELECT is_active AND true, is_active, count(*) FROM labels GROUP BY CUBE (1, 2);

-- Subqueries of RETURNING see the action of MERGE.
MERGE INTO labels USING (VALUES (1), (2), (3)) v(i) ON id = i WHEN MATCHED AND is_active THEN DELETE WHEN MATCHED THEN UPDATE SET label = 'z' WHEN NOT MATCHED THEN INSERT VALUES (i) RETURNING i, (SELECT merge_action()), (WITH actions(name, code) AS (VALUES ('INSERT', 1), ('UPDATE', 2)) SELECT code FROM actions WHERE name = (SELECT merge_action())), CASE WHEN i > 1 THEN EXISTS (SELECT WHERE merge_action() = 'UPDATE') END;
UPDATE labels SET label = 'x' RETURNING (SELECT merge_action());

-- Calls over one window share its volatile keys. Equal volatile calls are separate, except in ORDER BY.
SELECT count(*) FROM (SELECT first_value(i) OVER w AS a, first_value(-i) OVER w AS b FROM generate_series(1, 200) i WINDOW w AS (PARTITION BY i % 5, random() < 0.5 ORDER BY random())) s WHERE a <> -b;
SELECT count(*) FROM (SELECT row_number() OVER (ORDER BY random()), ntile(2) OVER (ORDER BY random()) FROM generate_series(1, 200)) s WHERE (row_number <= 100) <> (ntile = 1);
SELECT array_agg(gen_random_uuid()) = array_agg(gen_random_uuid()), sum(random()) = sum(random()) FROM generate_series(1, 9);
SELECT sum(random()) OVER () = sum(random()) OVER () FROM generate_series(1, 3);
SELECT a = ARRAY(SELECT unnest(a) ORDER BY 1) FROM (SELECT ARRAY(SELECT DISTINCT sum(random()) FROM generate_series(1, 50) i GROUP BY i ORDER BY sum(random())) AS a) s;
SELECT count(*) FROM (SELECT first_value(i) OVER w AS a, first_value(-i) OVER w AS b FROM generate_series(1, 200) i GROUP BY i WINDOW w AS (ORDER BY min(random()))) s WHERE a <> -b;
SELECT count(*) FROM (SELECT DISTINCT sum(random()) + 1, sum(random()) FROM generate_series(1, 50) i GROUP BY i ORDER BY sum(random())) s;
