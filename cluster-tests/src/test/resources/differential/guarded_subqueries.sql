-- A subquery raises no error for a row that does not evaluate it.
CREATE TABLE items (id int PRIMARY KEY, kind text, known int, divisor int, large int);
INSERT INTO items VALUES (1, 'text', 5, 0, 2147483647), (2, 'number', NULL, 1, 1), (3, 'number', NULL, 2, 2), (4, 'none', 7, 0, 2147483647), (5, NULL, 9, NULL, NULL);
CREATE TABLE entries (item_id int, body text, amount int);
INSERT INTO entries VALUES (1, 'abc', 0), (1, 'def', 0), (2, '20', 4), (3, '30', 5), (9, 'orphan', 0), (NULL, NULL, 0);
-- The error depends on an outer value.
SELECT id, coalesce(known, (SELECT max(i / divisor) FROM generate_series(1, 3) i)) FROM items;
SELECT id, CASE WHEN divisor <> 0 THEN (SELECT sum(amount / divisor) FROM entries) END FROM items;
SELECT id, CASE WHEN divisor = 0 THEN 0 WHEN (SELECT max(amount / divisor) FROM entries) > 2 THEN 1 ELSE (SELECT min(amount % divisor) FROM entries) END FROM items;
SELECT id, CASE divisor WHEN 0 THEN NULL ELSE (SELECT 10 / divisor) END FROM items;
SELECT id, CASE WHEN divisor > 0 THEN (SELECT 10 / coalesce(divisor, 0) FROM entries LIMIT 1) END FROM items;
SELECT id, CASE WHEN large < 10 THEN (SELECT max(large + amount) FROM entries) END FROM items;
SELECT id, divisor = 0 OR EXISTS (SELECT FROM entries WHERE amount = 10 / divisor) FROM items;
SELECT id, divisor <> 0 AND id IN (SELECT amount / divisor FROM entries) FROM items;
SELECT id, divisor <> 0 AND id < ALL (SELECT 3 + amount / divisor FROM entries) FROM items;
SELECT id, CASE WHEN divisor <> 0 THEN 10 / divisor IN (SELECT amount FROM entries) END FROM items;
SELECT id, CASE WHEN divisor <> 0 THEN ARRAY(SELECT i FROM generate_series(1, 4, divisor) i) END FROM items;
SELECT id, CASE WHEN divisor > 0 THEN ARRAY(SELECT amount FROM entries ORDER BY amount DESC LIMIT divisor - 1) END FROM items;
SELECT id, CASE WHEN divisor <> 0 THEN (SELECT max(10 / v) FROM (VALUES (divisor), (5)) t(v)) END FROM items;
SELECT id, CASE WHEN divisor <> 0 THEN (SELECT max((SELECT max(a.amount / divisor) FROM entries a WHERE a.item_id = b.item_id)) FROM entries b) END FROM items;
SELECT id, CASE WHEN divisor <> 0 THEN (WITH RECURSIVE r(n) AS (SELECT divisor UNION ALL SELECT n + 1 FROM r WHERE 4 / n > 1) SELECT sum(12 / n) FROM r) END FROM items;
SELECT id FROM items WHERE divisor = 0 OR (SELECT max(amount / divisor) FROM entries) > 2;
SELECT id FROM items WHERE NOT (divisor <> 0 AND EXISTS (SELECT FROM entries WHERE amount / divisor = 5));
SELECT sum((SELECT max(amount / divisor) FROM entries)) FILTER (WHERE divisor <> 0) FROM items;
SELECT divisor, CASE WHEN divisor <> 0 THEN (SELECT max(amount / divisor) FROM entries) END FROM items GROUP BY divisor;
SELECT id FROM items ORDER BY coalesce(known, (SELECT max(amount / divisor) FROM entries)), id;
SELECT id, e.amount FROM items LEFT JOIN entries e ON item_id = id AND CASE WHEN divisor <> 0 THEN (SELECT max(amount / divisor) FROM entries) > 2 END;
SELECT id, e.amount FROM items JOIN entries e ON item_id = id AND (e.amount = 0 OR (SELECT max(amount / e.amount) FROM entries) > 0);
SELECT id, e.amount FROM items, entries e WHERE (divisor = 0 OR (SELECT max(amount / divisor) FROM entries) > 2) AND item_id + 0 = id;
-- The error depends on the inner rows of an outer row.
SELECT id, CASE WHEN kind = 'number' THEN (SELECT body::int FROM entries WHERE item_id = id) END FROM items;
SELECT id, CASE WHEN kind = 'number' THEN (SELECT sum(body::int) FROM entries WHERE item_id = id) END FROM items;
SELECT id, CASE WHEN id < 4 THEN (SELECT 10 / count(*) FROM entries WHERE item_id = id) END FROM items;
SELECT id, CASE WHEN id = 1 THEN 0 WHEN (SELECT amount FROM entries WHERE item_id = id) > 4 THEN 1 END FROM items;
SELECT id, id = 1 OR (SELECT amount FROM entries WHERE item_id = id) > 4 FROM items;
SELECT id FROM items WHERE id = 1 OR (SELECT amount FROM entries WHERE item_id = id) > 4;
SELECT id FROM items WHERE kind ~ '^nu' AND (SELECT sum(body::int) FROM entries WHERE item_id = id) > 25;
SELECT id, (SELECT sum(body::int) FROM entries WHERE item_id = id) FROM (VALUES (2), (3)) v(id);
SELECT id, (SELECT 20 / amount FROM entries WHERE item_id = id) FROM generate_series(2, 4) id;
SELECT id, total FROM generate_series(2, 4) id, LATERAL (SELECT sum(body::int) AS total FROM entries WHERE item_id = id) t;
-- The guard is a subquery, or volatile.
SELECT id, CASE WHEN EXISTS (SELECT FROM entries WHERE item_id = id) THEN (SELECT 10 / count(*) FROM entries WHERE item_id = id) END FROM items;
SELECT id, coalesce((SELECT max(amount) FROM entries WHERE item_id = id AND amount = 0), (SELECT max(body::int) FROM entries WHERE item_id = id)) FROM items;
SELECT id, CASE divisor + floor(random())::int WHEN 0 THEN 0 WHEN 7 THEN 7 ELSE (SELECT max(amount / divisor) FROM entries) END FROM items;
SELECT count(CASE WHEN random() < 0.5 THEN (SELECT max(amount / i) FROM entries) ELSE (SELECT min(amount / i) FROM entries) END) FROM generate_series(1, 200) i;
-- No row evaluates an uncorrelated subquery.
SELECT CASE WHEN EXISTS (SELECT FROM entries WHERE amount > 9) THEN (SELECT 100 / count(*) FROM entries WHERE amount > 9) END;
SELECT id, coalesce(id, (SELECT max(body::int) FROM entries)) FROM items;
SELECT id, id > 0 OR EXISTS (SELECT FROM entries WHERE body::int > 99) FROM items;
-- A row that evaluates the subquery gets its error.
SELECT id, CASE WHEN id < 3 THEN (SELECT sum(amount / divisor) FROM entries) END FROM items;
SELECT id, CASE WHEN id < 3 THEN (SELECT sum(body::int) FROM entries WHERE item_id = id) END FROM items;
SELECT id, coalesce(known, (SELECT max(body::int) FROM entries)) FROM items;
SELECT id, id = 2 OR (SELECT amount FROM entries WHERE item_id = id) > 4 FROM items;
-- Overflows.
SELECT id, large < 10 AND large + 1 > 2, large > 10 OR large * 2 > 2, coalesce(known, large + 1), CASE WHEN large < 10 THEN large + 1 END FROM items;
SELECT sum(large + 1) FILTER (WHERE large < 10), max(large + 1) FILTER (WHERE large < 5) FROM items;
SELECT id, sum(large + 1) FILTER (WHERE large < 10) OVER () FROM items;
SELECT id FROM items WHERE large < 10 AND large + 1 > 2;
SELECT id FROM items WHERE kind ~ '^nu' AND large + 1 = 3;
SELECT id, amount FROM items JOIN entries ON item_id = id AND amount > divisor AND large + 1 < amount;
SELECT id, random() < 2 OR 1 / divisor > 0, coalesce(floor(random())::int, 1 / divisor, 1 / divisor) FROM items;
SELECT id, EXISTS (SELECT FROM entries WHERE item_id = id AND amount > 0) AND 10 / divisor > 5 FROM items;
UPDATE items SET known = coalesce(known, (SELECT max(amount / divisor) FROM entries)) RETURNING id, known;
DELETE FROM items WHERE CASE WHEN kind = 'number' THEN (SELECT sum(body::int) FROM entries WHERE item_id = id) > 25 END RETURNING id;
-- A guard protects a fallible column of a view in a subquery, and in a UNION ALL beside a computed value.
CREATE TABLE raw_lines (id int, weight_text text, quantity int, amount int);
INSERT INTO raw_lines VALUES (1, '5', 2, 100), (2, 'n/a', 0, 50), (3, '7', 5, 100);
CREATE TABLE weight_limits (weight int);
INSERT INTO weight_limits VALUES (1), (6), (30);
CREATE VIEW parsed_lines AS SELECT id, weight_text, quantity, weight_text::int AS weight, amount / quantity AS price FROM raw_lines;
CREATE VIEW rated_lines AS SELECT id, weight_text, quantity, (SELECT count(*) FROM weight_limits l WHERE l.weight < p.weight) AS weight_class, (SELECT count(*) FROM weight_limits l WHERE l.weight = p.price) AS price_matches, EXISTS (SELECT FROM weight_limits l WHERE l.weight < p.price) AS is_expensive, (SELECT max(l.weight / quantity) FROM weight_limits l) AS unit_limit FROM parsed_lines p;
SELECT id, weight_class FROM rated_lines WHERE weight_text ~ '^[0-9]+$' AND weight_class > 0 ORDER BY 1;
SELECT id, CASE WHEN quantity <> 0 THEN price_matches END FROM rated_lines ORDER BY 1;
SELECT id FROM rated_lines WHERE CASE WHEN quantity <> 0 THEN price_matches = 0 END ORDER BY 1;
SELECT id FROM rated_lines WHERE quantity = 0 OR price_matches = 0 ORDER BY 1;
SELECT id FROM rated_lines WHERE quantity = 0 OR is_expensive ORDER BY 1;
SELECT id FROM rated_lines WHERE quantity = 0 OR unit_limit > 6 ORDER BY 1;
SELECT id, weight FROM rated_lines JOIN weight_limits ON weight > id AND (quantity = 0 OR price_matches < weight) ORDER BY 1, 2;
SELECT id, weight FROM rated_lines LEFT JOIN weight_limits ON CASE WHEN quantity <> 0 THEN weight_class = weight END ORDER BY 1, 2;
SELECT id, weight FROM rated_lines LEFT JOIN weight_limits ON quantity = 0 OR weight_class = weight ORDER BY 1, 2;
SELECT id, weight FROM weight_limits RIGHT JOIN raw_lines ON quantity <> 0 AND (weight = 30 OR (SELECT count(*) FROM weight_limits l WHERE l.weight < weight_text::int) = weight) ORDER BY 1, 2;
SELECT id FROM (SELECT id, quantity, price FROM parsed_lines UNION ALL SELECT 0, 1, 5) all_lines WHERE quantity = 0 OR price > 20 ORDER BY 1;
SELECT id FROM (SELECT id, quantity, price FROM parsed_lines UNION ALL VALUES (0, 1, 5), (9, 1, 77)) all_lines WHERE quantity = 0 OR price > 20 ORDER BY 1;
SELECT id FROM (SELECT id, quantity, price FROM parsed_lines UNION ALL SELECT weight, 1, NULL FROM weight_limits) all_lines WHERE CASE WHEN quantity <> 0 THEN price > 20 END ORDER BY 1;
