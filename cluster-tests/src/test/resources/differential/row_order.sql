-- Row orders that the standard leaves open, but that PostgreSQL keeps and its users rely on.
CREATE TABLE events (id int PRIMARY KEY, kind int, score int, tags int[], label text);
INSERT INTO events SELECT n, n % 7, n * 7919 % 100003, ARRAY[n % 5, 9, n % 3, 7], 'c,' || n || ',a' FROM generate_series(1, 60 + 30 * :bulk_rows) n;
-- A sorted subquery.
SELECT md5(string_agg(id::text, ',')), md5(array_agg(id)::text), md5(jsonb_agg(id)::text) FROM (SELECT id FROM events ORDER BY score DESC, id) s;
SELECT kind, md5(string_agg(id::text, ',')) FROM (SELECT * FROM events ORDER BY kind, score, id) s WHERE id % 3 > 0 GROUP BY kind;
SELECT DISTINCT ON (kind) kind, id FROM (SELECT * FROM events ORDER BY kind, score DESC, id) s;
SELECT id FROM (SELECT * FROM events ORDER BY score, id) s WHERE kind = 2 LIMIT 3 OFFSET 2;
SELECT sum(n * id) FROM (SELECT id, row_number() OVER () AS n FROM (SELECT id FROM events ORDER BY score, id) s) r;
SELECT id, (SELECT max(e.score) FROM events e WHERE e.id = s.id + 1) FROM (SELECT * FROM events ORDER BY score, id) s LIMIT 3;
SELECT array_agg(id) FROM (SELECT DISTINCT ON (kind) id FROM events ORDER BY kind DESC, score, id) s;
SELECT array_agg(id) FROM ((SELECT id FROM events ORDER BY score, id LIMIT 3) UNION ALL (SELECT id FROM events ORDER BY score DESC, id LIMIT 3)) s;
SELECT id, row_number() OVER (ORDER BY score, id) FROM events LIMIT 3;
SELECT md5(array_agg(id)::text), max(n) FROM (SELECT id, rank() OVER (ORDER BY score, id) AS n FROM events) s;
SELECT id, total FROM (SELECT id FROM events ORDER BY score, id) s, (SELECT count(*) AS total FROM events) t LIMIT 3;
-- A sorted common table.
WITH s AS (SELECT id FROM events ORDER BY score, id) SELECT md5(array_agg(id)::text), (SELECT count(*) FROM s) FROM s;
WITH s AS MATERIALIZED (SELECT id FROM events ORDER BY score, id) SELECT id FROM s LIMIT 3 OFFSET 40;
WITH s AS MATERIALIZED (SELECT id, kind FROM events ORDER BY kind, score, id) SELECT kind, md5(string_agg(id::text, ',')) FROM s GROUP BY kind;
WITH s AS MATERIALIZED (SELECT id FROM events ORDER BY score, id) SELECT sum(n * id) FROM (SELECT id, row_number() OVER () AS n FROM s) r;
WITH s AS MATERIALIZED (SELECT id, kind FROM events ORDER BY score, id) SELECT k, (SELECT id FROM s WHERE kind = k LIMIT 1) FROM generate_series(1, 3) k;
-- Set-returning functions.
SELECT a, generate_series(1, 2) FROM (VALUES (1), (2), (3)) r(a) LIMIT 2 OFFSET 2;
SELECT a, g FROM (VALUES (3), (1), (2)) r(a), generate_series(1, a) g LIMIT 2 OFFSET 2;
SELECT id, unnest(tags) FROM (SELECT * FROM events ORDER BY score, id) s LIMIT 6;
SELECT md5(array_agg(tag)::text) FROM (SELECT * FROM events ORDER BY score, id) s, unnest(tags) tag;
SELECT array_agg(tag) FROM events, unnest(tags) tag WHERE id = 14;
SELECT tag, row_number() OVER () FROM (SELECT unnest(tags) AS tag FROM events WHERE id = 14) s;
SELECT count(*) FROM (SELECT tags, array_agg(tag) AS copied FROM events, unnest(tags) tag GROUP BY id) s WHERE tags = copied;
SELECT count(*) FROM (SELECT tags, array_agg(tag) AS copied FROM events LEFT JOIN unnest(tags) tag ON true GROUP BY id) s WHERE tags = copied;
SELECT count(*) FROM events WHERE tags = ARRAY(SELECT unnest(tags));
SELECT count(*) FROM events WHERE label = (SELECT string_agg(part, ',') FROM unnest(string_to_array(label, ',')) part WHERE part <> '');
SELECT sum((SELECT tag FROM unnest(tags) tag WHERE tag > 1 LIMIT 1)) FROM events;
SELECT sum(n * tag) FROM (SELECT tag, row_number() OVER (PARTITION BY id) AS n FROM (SELECT * FROM events ORDER BY id) e, unnest(tags) tag) s;
SELECT md5(string_agg(n::text, ',')) FROM generate_series(60 + 30 * :bulk_rows, 1, -1) n;
SELECT n % 3, md5(array_agg(n)::text) FROM generate_series(1, 600 + 30 * :bulk_rows) n GROUP BY 1;
SELECT count(DISTINCT r) FROM (SELECT unnest(ARRAY[gen_random_uuid(), gen_random_uuid()]) AS r FROM events WHERE id <= 20) s;
SELECT array_agg(g) FROM (SELECT id, generate_series(1, 3) AS g, unnest(ARRAY[5, 4]) FROM events WHERE id <= 2) s;
SELECT count(*), sum(g) FROM (SELECT generate_series(1, 30000) AS g FROM events WHERE id <= 3) s;
SELECT count(*) FROM (SELECT tags, array_agg(tag) AS copied FROM events JOIN unnest(tags) tag ON tag >= 0 GROUP BY id) s WHERE tags = copied;
SELECT count(*) FROM (SELECT tags, array_agg(tag) AS copied FROM events LEFT JOIN unnest(tags) tag ON tag >= 0 GROUP BY id) s WHERE tags = copied;
SELECT count(*) FROM (SELECT tags, array_agg(tag) AS copied FROM events, LATERAL (SELECT unnest(tags) AS tag) u GROUP BY id) s WHERE tags = copied;
SELECT k, x, y, n FROM (VALUES (1, ARRAY[3, 2]), (2, '{}'), (3, NULL)) v(k, a) LEFT JOIN unnest(a, a[2:]) WITH ORDINALITY u(x, y, n) ON true;
SELECT sum((SELECT sum(n * tag) FROM (SELECT tag, row_number() OVER () AS n FROM unnest(tags) tag) s)) FROM events;
SELECT id, (SELECT e FROM jsonb_array_elements(to_jsonb(tags)) e LIMIT 1 OFFSET 2), ARRAY(SELECT a * 10 + b FROM unnest(tags) a, generate_series(1, a) b) FROM events WHERE id <= 20;
-- A sorted lateral subquery.
SELECT e.id, array_agg(best.id) FROM events e LEFT JOIN LATERAL (SELECT id FROM events WHERE kind = e.id ORDER BY score DESC, id LIMIT 4) best ON true WHERE e.id <= 8 GROUP BY e.id;
SELECT array_agg(id) FROM (VALUES (3), (1), (2)) v(k), LATERAL (SELECT id FROM events WHERE kind = k ORDER BY score, id LIMIT 2) best;
-- An upsert inserts a key that an earlier source row has changed.
CREATE TABLE slots (id int PRIMARY KEY, value int NOT NULL);
INSERT INTO slots VALUES (1, 1), (5, 5);
INSERT INTO slots VALUES (1, 7), (1, 8), (1, 9) ON CONFLICT (id) DO UPDATE SET id = 2;
INSERT INTO slots VALUES (1, 7), (2, 8) ON CONFLICT (id) DO UPDATE SET id = 2;
INSERT INTO slots VALUES (1, 7), (1, 8) ON CONFLICT (id) DO UPDATE SET id = slots.id + 0;
INSERT INTO slots VALUES (1, 7), (1, NULL) ON CONFLICT (id) DO UPDATE SET id = 2;
INSERT INTO slots VALUES (1, 7), (1, 8) ON CONFLICT (id) DO UPDATE SET id = 2 RETURNING old.id, old.value, new.id, new.value;
INSERT INTO slots VALUES (1, 7), (1, 8), (1, 3), (5, 0), (6, 6) ON CONFLICT (id) DO UPDATE SET id = slots.id + 10 WHERE excluded.value > 7 RETURNING *;
INSERT INTO slots SELECT (n + 1) / 2, n FROM generate_series(1, 40) n ON CONFLICT (id) DO UPDATE SET id = -slots.id;
INSERT INTO slots SELECT (n + 1) / 2, n FROM generate_series(1, 4) n ON CONFLICT (id) DO UPDATE SET id = (SELECT max(id) FROM slots s WHERE s.id < 10) + slots.id * 100;
SELECT * FROM slots ORDER BY id;
CREATE TABLE name_versions (id int PRIMARY KEY, name text, is_current boolean DEFAULT true);
CREATE UNIQUE INDEX ON name_versions (lower(name)) WHERE is_current;
INSERT INTO name_versions VALUES (1, 'a'), (2, 'b');
INSERT INTO name_versions VALUES (3, 'A'), (4, 'a') ON CONFLICT (lower(name)) WHERE is_current DO UPDATE SET name = upper(name_versions.name);
INSERT INTO name_versions VALUES (3, 'A'), (4, 'a'), (5, 'c') ON CONFLICT (lower(name)) WHERE is_current DO UPDATE SET is_current = false;
SELECT * FROM name_versions ORDER BY id;
