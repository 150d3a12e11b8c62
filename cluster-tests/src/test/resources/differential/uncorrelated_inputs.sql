-- The uncorrelated inputs of correlated subqueries. No result depends on the random values or on the order of ties.
CREATE TABLE depots (id int PRIMARY KEY, code text, rating int);
INSERT INTO depots SELECT i, 'code ' || i, i % 3 FROM generate_series(0, 399) i;
CREATE TABLE parcels AS SELECT i AS id, i % 400 AS depot_id, 'code ' || i % 400 AS code FROM generate_series(1, 1200) i;
CREATE VIEW ranked AS SELECT *, row_number() OVER w AS ordinal, ntile(4) OVER w AS tile FROM depots WINDOW w AS (ORDER BY rating);
CREATE VIEW numbered AS SELECT *, row_number() OVER (ORDER BY rating) AS ordinal FROM depots;
CREATE VIEW keyed AS SELECT *, gen_random_uuid() AS depot_key, 1 / id AS unread FROM depots;
CREATE VIEW sampled AS SELECT id FROM depots ORDER BY random() LIMIT 5;
SELECT (SELECT tile FROM ranked r WHERE r.id = p.depot_id), count(*) FROM parcels p GROUP BY 1 ORDER BY 1;
SELECT count(DISTINCT ordinal), count(DISTINCT ordinal * 400 + r.id) FROM parcels p LEFT JOIN ranked r ON r.id = p.depot_id OR r.code = p.code;
SELECT count(DISTINCT (SELECT ordinal FROM numbered n WHERE n.id = d.id AND random() < 2)) FROM depots d;
SELECT count(DISTINCT (SELECT max(ordinal) FROM numbered n, generate_series(1, 2, d.rating + 1) WHERE n.id = d.id)) FROM depots d;
SELECT count(DISTINCT (SELECT ordinal FROM numbered n WHERE n.id = d.id AND n.id * interval '1 day' = d.id * interval '24 hours')) FROM depots d;
SELECT count(DISTINCT (SELECT v FROM (SELECT id, nth_value(id, 2) OVER (ORDER BY rating) AS v FROM depots) n WHERE n.id = d.id)) FROM depots d;
SELECT count(DISTINCT depot_key) FROM parcels p LEFT JOIN keyed k ON k.id = p.depot_id OR k.code = p.code;
SELECT count(DISTINCT depot_key) FROM keyed k RIGHT JOIN parcels p ON k.id IN (p.depot_id, p.id);
SELECT count(DISTINCT depot_key) FROM parcels p LEFT JOIN keyed k ON k.id = p.depot_id AND EXISTS (SELECT FROM depots d WHERE d.id = k.id AND d.code = p.code);
SELECT count(DISTINCT depot_key) FROM parcels p, LATERAL (SELECT depot_key FROM keyed k WHERE k.id = p.depot_id) k;
SELECT count(*), count(DISTINCT depot_id) FROM parcels p WHERE EXISTS (SELECT FROM sampled s WHERE s.id = p.depot_id);
SELECT count(*), count(DISTINCT depot_id) FROM parcels p WHERE NOT EXISTS (SELECT FROM sampled s WHERE s.id = p.depot_id);
SELECT count(*), count(DISTINCT depot_id) FROM parcels p WHERE EXISTS (SELECT 1 FROM sampled s WHERE s.id = p.depot_id LIMIT 1);
SELECT count(*) FROM parcels p WHERE EXISTS (SELECT FROM sampled WHERE p.id < 10);
SELECT count(*) FROM parcels p WHERE EXISTS (SELECT FROM keyed k WHERE k.id = p.depot_id AND k.id > 0 AND unread = 1);
SELECT sum(unread) FROM parcels p, LATERAL (SELECT unread FROM keyed k WHERE k.id = p.depot_id AND k.id > 0) k;
SELECT sum(unread) FROM parcels p LEFT JOIN keyed k ON k.id > 0 AND (k.id = p.depot_id OR k.code = p.code);
SELECT count(*) FROM parcels p WHERE EXISTS (SELECT * FROM keyed k WHERE k.id = p.depot_id);
-- Common tables.
WITH base AS (SELECT * FROM depots), tiles AS (SELECT id, ntile(4) OVER (ORDER BY rating) AS tile FROM base) SELECT (SELECT tile FROM tiles t WHERE t.id = b.id), count(*) FROM base b GROUP BY 1 ORDER BY 1;
WITH matched AS (SELECT * FROM parcels p WHERE EXISTS (SELECT FROM sampled s WHERE s.id = p.depot_id)) SELECT count(DISTINCT depot_id) FROM matched;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5 AND EXISTS (SELECT FROM ranked WHERE id = n AND tile > 0)) SELECT sum(n) FROM r;
SELECT count(DISTINCT (WITH r AS (SELECT gen_random_uuid() AS u) SELECT u FROM r WHERE d.id >= 0)) FROM depots d;
SELECT sum((WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3 AND random() < 2) SELECT max(n) + d.id FROM r)) FROM depots d;
SELECT count(DISTINCT (SELECT (SELECT gen_random_uuid()) WHERE d.id >= 0)) FROM depots d;
-- A scalar subquery calls the functions in its FROM list for each outer row.
SELECT count(DISTINCT (SELECT u FROM (SELECT gen_random_uuid() AS u) r WHERE d.id >= 0)) FROM depots d;
SELECT count(DISTINCT u) FROM depots d, LATERAL (SELECT gen_random_uuid() AS u WHERE d.id >= 0) r;
SELECT count(DISTINCT u) FROM depots d, LATERAL (SELECT max(u::text) AS u FROM (SELECT gen_random_uuid() AS u) r WHERE d.id >= 0) r;
SELECT count(DISTINCT s.id) > 100 FROM depots d, LATERAL (SELECT id FROM parcels WHERE d.id >= 0 ORDER BY random() LIMIT 1) s;
-- Order.
SELECT ARRAY(SELECT t FROM (SELECT id, ntile(200) OVER (ORDER BY id) AS t FROM depots ORDER BY id DESC) r WHERE r.id < d.id) FROM depots d WHERE id < 6 ORDER BY id DESC;
SELECT id, (SELECT t FROM (SELECT id, ntile(200) OVER (ORDER BY id) AS t FROM depots ORDER BY id DESC) r WHERE r.id < d.id LIMIT 1) FROM depots d ORDER BY id DESC LIMIT 3;
-- An empty grouping set above ties, also for an outer row without matches.
SELECT d.id, r.* FROM depots d, LATERAL (SELECT code, count(*), grouping(code), max(depot_id + d.id) FROM (SELECT * FROM parcels WHERE depot_id = d.id * 150 ORDER BY code LIMIT 2) p GROUP BY ROLLUP (code)) r WHERE d.id < 5 ORDER BY 1, 2;
SELECT id, (SELECT sum(n) FROM (SELECT count(*) AS n FROM numbered WHERE ordinal < d.id GROUP BY GROUPING SETS ((), (rating), ())) r) FROM depots d WHERE id < 5 ORDER BY 1;
SELECT d.id, r.* FROM depots d, LATERAL (SELECT rating, string_agg(code, ',' ORDER BY id), percentile_disc(0.5) WITHIN GROUP (ORDER BY id), sum(1) FROM (SELECT * FROM depots WHERE id < d.id ORDER BY code LIMIT 3) q GROUP BY ROLLUP (rating)) r WHERE d.id < 6 ORDER BY 1, 2;
DELETE FROM parcels p WHERE EXISTS (SELECT FROM sampled s WHERE s.id = p.depot_id);
SELECT count(*), count(DISTINCT depot_id) FROM parcels;
