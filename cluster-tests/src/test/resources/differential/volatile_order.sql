-- Generated ids follow the ORDER BY of an INSERT. Ranks are compared, because Wharf's ids may have gaps.
CREATE TABLE source (n int, label text);
INSERT INTO source SELECT i, md5(i::text) FROM generate_series(1, 20 + :bulk_rows) i;
CREATE TABLE numbered (id serial PRIMARY KEY, n int);
INSERT INTO numbered (n) SELECT i FROM generate_series(1, 5) i ORDER BY i DESC;
INSERT INTO numbered (n) SELECT n FROM source WHERE n <= 20 ORDER BY label;
INSERT INTO numbered (n) SELECT n FROM source WHERE n <= 20 ORDER BY n DESC LIMIT 7;
INSERT INTO numbered (n) SELECT DISTINCT ON (n % 5) n FROM source WHERE n <= 20 ORDER BY n % 5 DESC, label;
INSERT INTO numbered (n) SELECT n FROM source WHERE n <= 5 UNION SELECT 9 ORDER BY 1 DESC;
INSERT INTO numbered (n) SELECT * FROM (SELECT n FROM source WHERE n <= 20 ORDER BY label DESC) s;
SELECT rank() OVER (ORDER BY id), n FROM numbered;
-- A lateral item runs for each outer row, even if no column that is read depends on that row.
CREATE TABLE outer_rows AS SELECT i AS id, nullif(i % 3, 0) AS kind FROM generate_series(1, 50) i;
CREATE SEQUENCE tickets;
CREATE FUNCTION issue_ticket(id int) RETURNS TABLE (outer_id int, number bigint) LANGUAGE sql AS $$ SELECT id, nextval('tickets') $$;
CREATE FUNCTION issue_tickets(ignored int) RETURNS SETOF bigint LANGUAGE sql AS $$ VALUES (nextval('tickets')), (nextval('tickets')) $$;
SELECT count(*), count(DISTINCT t.number) FROM outer_rows o, issue_ticket(o.id) t;
SELECT count(*), count(DISTINCT t.number) FROM outer_rows o LEFT JOIN issue_ticket(o.id) t ON t.number > 0;
SELECT count(*), count(DISTINCT t) FROM outer_rows o, issue_tickets(o.id) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o, LATERAL (SELECT o.kind, gen_random_uuid() AS u) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o, LATERAL (SELECT gen_random_uuid() AS u FROM (SELECT o.kind OFFSET 0) s) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o LEFT JOIN LATERAL (SELECT o.id, o.kind, gen_random_uuid() AS u FROM generate_series(1, 2)) t ON true;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o, outer_rows p, LATERAL (SELECT o.kind, p.kind, gen_random_uuid() AS u) t;
CREATE TABLE issued (id int, number bigint PRIMARY KEY);
INSERT INTO issued SELECT o.id, t.number FROM outer_rows o, issue_ticket(o.id) t;
-- The filter of an unread subquery does not keep the item correlated.
SELECT count(*), count(DISTINCT t.number) FROM outer_rows o, LATERAL (SELECT nextval('tickets') AS number, (SELECT p.kind FROM outer_rows p WHERE p.id = o.id)) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o LEFT JOIN LATERAL (SELECT o.id, gen_random_uuid() AS u, EXISTS (SELECT FROM outer_rows p WHERE p.kind = o.id)) t ON true;
SELECT count(*), count(DISTINCT t.u), sum(t.total) FROM outer_rows o, LATERAL (SELECT gen_random_uuid() AS u, (SELECT sum(p.id) FROM outer_rows p WHERE p.kind = o.kind) AS total) t;
-- A correlated common table, and a dependent item below a correlated filter, run for each outer row too.
SELECT count(*), count(DISTINCT t.number) FROM outer_rows o, LATERAL (WITH x AS (SELECT o.id, nextval('tickets') AS number) SELECT number FROM x) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o, LATERAL (WITH x AS (SELECT o.kind, gen_random_uuid() AS u) SELECT kind, u FROM x) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o, LATERAL (WITH x AS MATERIALIZED (SELECT o.id), y AS (SELECT gen_random_uuid() AS u FROM x) SELECT u FROM y) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o, LATERAL (WITH x AS (SELECT gen_random_uuid() AS u) SELECT o.id, u FROM x) t;
SELECT count(*), count(DISTINCT t.number) FROM outer_rows o, LATERAL (SELECT number FROM (SELECT o.id, nextval('tickets') AS number) x WHERE o.kind > 0) t;
SELECT count(*), count(DISTINCT t.total) FROM outer_rows o, LATERAL (SELECT sum(random()) AS total FROM source HAVING count(*) > o.kind) t;
CREATE TABLE stops AS SELECT i AS id, i % 2 + 1 AS kind FROM generate_series(1, 6) i;
SELECT count(*), count(DISTINCT t.number) FROM outer_rows o, LATERAL (SELECT x.number FROM stops s, issue_ticket(s.id) x WHERE s.kind = o.kind OFFSET 0) t;
SELECT count(*), count(DISTINCT t.u) FROM outer_rows o, LATERAL (SELECT x.u FROM stops s, LATERAL (SELECT s.id, gen_random_uuid() AS u) x WHERE s.kind = o.kind OFFSET 0) t;
