-- Reports and dashboard queries.
-- include: fixtures/orders
SELECT * FROM orders;
SELECT * FROM orders WHERE id = 34;
SELECT * FROM orders WHERE id IN (3, 17, 18, 20001, 20001, NULL);
SELECT id FROM orders WHERE id = 5.5 OR id = 6.0;
SELECT id FROM orders WHERE id > 5.5 AND id <= 9.99;
SELECT id FROM orders WHERE customer_id = 5000000000;
SELECT count(*) FROM orders WHERE quantity < 100000 AND amount > 10.005 AND amount <> 1e20;
SELECT count(*) FROM orders WHERE id BETWEEN 10 AND 5;
SELECT count(*), count(amount), sum(amount), avg(amount), min(status), max(shipped_at) FROM orders WHERE customer_id = 7;
SELECT count(*), sum(amount), avg(quantity), max(note), array_agg(id), string_agg(note, ',') FROM orders WHERE id < -5;
SELECT status, count(*), sum(quantity), sum(amount), avg(amount), sum(weight), sum(discount), avg(discount) FROM orders GROUP BY status;
SELECT status, is_paid, count(DISTINCT customer_id), sum(DISTINCT quantity), avg(DISTINCT amount) FROM orders GROUP BY 1, 2;
SELECT date_trunc('month', ordered_on)::date AS month, sum(amount * (1 - discount)), sum(amount * quantity) FROM orders GROUP BY 1 ORDER BY 1;
SELECT date_trunc('day', shipped_at), count(*) FROM orders WHERE shipped_at >= '2024-03-05' AND shipped_at < '2024-03-12' GROUP BY 1 ORDER BY 1;
SELECT extract(year FROM ordered_on), extract(quarter FROM ordered_on), round(avg(amount), 2) FROM orders GROUP BY 1, 2 ORDER BY 1, 2;
SELECT to_char(ordered_on, 'YYYY-MM'), count(*) FILTER (WHERE is_paid), round(100.0 * count(*) FILTER (WHERE is_paid) / count(*), 1) FROM orders GROUP BY 1;
SELECT customer_id, sum(CASE WHEN status = 'paid' THEN amount ELSE 0 END), sum(CASE WHEN is_paid THEN 1 ELSE 0 END) FROM orders GROUP BY 1;
SELECT customer_id, sum(amount) / nullif(sum(quantity), 0) FROM orders GROUP BY 1;
SELECT customer_id, avg(amount) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
SELECT customer_id, sum(amount) FROM orders GROUP BY 1 HAVING sum(amount) > 3000 AND avg(quantity) > 7.5 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT customer_id, sum(amount), sum(amount) / sum(sum(amount)) OVER () FROM orders GROUP BY 1;
SELECT customer_id, sum(amount) / count(*) AS mean, rank() OVER (ORDER BY sum(amount) / count(*)) FROM orders GROUP BY 1;
SELECT avg(total), max(total), min(mean) FROM (SELECT sum(amount) AS total, avg(amount) AS mean FROM orders GROUP BY customer_id) s;
SELECT round(avg(amount / nullif(quantity, 0)), 6), round(sum(amount / 3), 6) FROM orders;
SELECT id, amount FROM orders ORDER BY amount DESC, id LIMIT 7;
SELECT id, amount FROM orders ORDER BY amount DESC NULLS LAST, id DESC LIMIT 7 OFFSET 3;
SELECT id, shipped_at FROM orders WHERE customer_id = 14 ORDER BY shipped_at DESC, id LIMIT 5;
SELECT id FROM orders ORDER BY shipped_at NULLS FIRST, id LIMIT 3;
SELECT id FROM orders ORDER BY id DESC LIMIT 5;
SELECT id FROM orders ORDER BY id LIMIT 0;
SELECT id FROM orders ORDER BY id LIMIT NULL OFFSET 350;
SELECT id FROM orders ORDER BY id LIMIT 9223372036854775807 OFFSET 350;
SELECT id FROM orders WHERE (ordered_on, id) > ('2024-06-01', 100) ORDER BY ordered_on, id LIMIT 5;
SELECT min(id), max(id), min(ordered_on), max(amount), min(discount), max(weight) FROM orders;
SELECT DISTINCT status, is_paid FROM orders;
SELECT DISTINCT ON (customer_id) customer_id, id FROM orders ORDER BY customer_id, ordered_on DESC, id;
SELECT c.region, c.tier, count(*), sum(o.amount) FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY 1, 2;
SELECT c.name, count(o.id), coalesce(sum(o.amount), 0) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id AND o.id < 30 GROUP BY c.id;
SELECT o.id FROM orders o LEFT JOIN customers c ON c.id = o.customer_id WHERE c.id IS NULL;
SELECT o.id, c.name FROM orders o LEFT JOIN customers c ON c.id = o.customer_id AND o.is_paid WHERE o.id < 40;
SELECT o.id, c.name FROM orders o LEFT JOIN customers c ON c.id = o.customer_id WHERE o.id < 40 AND coalesce(c.region, 'x') = 'x';
SELECT o.id, c.id FROM orders o FULL JOIN customers c ON c.id = o.id AND c.tier = 'a' WHERE coalesce(o.id, 0) < 50;
SELECT o.id, c.id FROM orders o RIGHT JOIN customers c ON c.credit = o.quantity * 37;
SELECT c.id, count(*) FROM customers c JOIN orders o ON o.ordered_on BETWEEN c.joined + 1400 AND c.joined + 1410 GROUP BY 1;
SELECT c.region, i.product, sum(i.price * o.quantity) FROM customers c, orders o, items i WHERE c.id = o.customer_id AND i.order_id = o.id AND o.status IN ('paid', 'new') GROUP BY 1, 2;
SELECT * FROM items WHERE order_id = 7;
SELECT * FROM items WHERE order_id = 7 AND line_number = 1;
SELECT * FROM items WHERE (order_id, line_number) IN ((6, 1), (6, 2), (8, 0));
SELECT id FROM customers c WHERE NOT EXISTS (SELECT FROM orders o WHERE o.customer_id = c.id AND o.amount > 900);
SELECT id FROM customers WHERE id NOT IN (SELECT customer_id FROM orders);
SELECT id FROM customers WHERE id NOT IN (SELECT customer_id FROM orders WHERE id < 30);
SELECT id FROM customers c WHERE credit > ALL (SELECT amount FROM orders WHERE customer_id = c.id AND id < 60);
SELECT id, (SELECT count(*) FROM orders WHERE customer_id = c.id AND id < 20), (SELECT avg(amount) FROM orders WHERE customer_id = c.id) FROM customers c;
SELECT id, (SELECT id FROM orders WHERE customer_id = c.id ORDER BY amount DESC, id LIMIT 1) FROM customers c;
SELECT id, (SELECT id FROM orders WHERE customer_id = c.id) FROM customers c;
SELECT id FROM orders o WHERE id < 100 AND amount > (SELECT avg(amount) FROM orders WHERE customer_id = o.customer_id);
SELECT c.id, o.id FROM customers c, LATERAL (SELECT id FROM orders WHERE customer_id = c.id ORDER BY id DESC LIMIT 2) o;
SELECT c.id, o.id FROM customers c LEFT JOIN LATERAL (SELECT id FROM orders WHERE customer_id = c.id AND id < 50) o ON o.id > c.id;
SELECT region, tier, grouping(region, tier), count(*), sum(credit), avg(credit) FROM customers GROUP BY CUBE (region, tier);
SELECT discount, status, count(*) FROM orders WHERE id < 400 GROUP BY ROLLUP (discount, status);
SELECT count(*) FROM orders WHERE false GROUP BY ROLLUP (status);
SELECT id, sum(amount) OVER w, avg(amount) OVER w, count(amount) OVER w, max(discount) OVER w FROM orders WHERE id < 100 WINDOW w AS (PARTITION BY status ORDER BY id ROWS BETWEEN 2 PRECEDING AND CURRENT ROW);
SELECT id, sum(quantity) OVER (ORDER BY ordered_on RANGE BETWEEN interval '7 days' PRECEDING AND CURRENT ROW) FROM orders WHERE id < 100;
SELECT id, count(*) OVER (ORDER BY quantity GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES), count(*) OVER (ORDER BY quantity DESC RANGE 2 PRECEDING) FROM orders WHERE id BETWEEN 0 AND 100;
SELECT id, amount - lag(amount) OVER w, lead(discount, 2, 0) OVER w, first_value(note) OVER w, last_value(note) OVER w, nth_value(id, 2) OVER w, ntile(4) OVER w FROM orders WHERE id < 100 WINDOW w AS (PARTITION BY is_paid ORDER BY id);
SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM orders WHERE id < 100 WINDOW w AS (ORDER BY discount DESC);
SELECT id, array_agg(id) OVER w, string_agg(status, '>') OVER w, sum(discount) OVER w, bool_or(is_paid) OVER w FROM orders WHERE id < 60 WINDOW w AS (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING);
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY customer_id ORDER BY amount DESC, id) AS position FROM orders) s WHERE position <= 2;
SELECT status, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight), percentile_disc(0.9) WITHIN GROUP (ORDER BY amount DESC), mode() WITHIN GROUP (ORDER BY quantity) FROM orders GROUP BY 1;
SELECT percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY quantity), percentile_disc(0.5) WITHIN GROUP (ORDER BY ordered_on) FROM orders;
SELECT avg(shipped_at - ordered_on), max(shipped_at::date - ordered_on) FROM orders;
SELECT status, stddev(amount), variance(quantity), round(corr(weight, quantity)::numeric, 8), round(stddev_pop(weight)::numeric, 8) FROM orders GROUP BY 1;
SELECT width_bucket(amount, 0, 1000, 10), count(*) FROM orders GROUP BY 1;
SELECT floor(amount / 100) * 100 AS bucket, count(*) FROM orders GROUP BY 1 ORDER BY 1;
SELECT day::date, count(o.id) FROM generate_series(date '2024-02-25', date '2024-03-05', '1 day') day LEFT JOIN orders o ON o.ordered_on = day GROUP BY 1 ORDER BY 1;
SELECT customer_id FROM orders WHERE id < 50 INTERSECT SELECT id FROM customers WHERE tier = 'bb';
SELECT customer_id FROM orders WHERE id < 90 EXCEPT ALL SELECT id FROM customers;
SELECT 'total', sum(amount) FROM orders UNION ALL SELECT 'count', count(*) FROM orders UNION ALL SELECT 'mean', avg(amount) FROM orders;
SELECT credit FROM customers UNION SELECT price FROM items WHERE price > 100;
WITH monthly AS (SELECT date_trunc('month', ordered_on) AS month, sum(amount) AS total FROM orders GROUP BY 1) SELECT month, round(100 * (total / lag(total) OVER (ORDER BY month) - 1), 2) FROM monthly ORDER BY month;
WITH first_orders AS (SELECT customer_id, min(ordered_on) AS first_day FROM orders GROUP BY 1) SELECT (o.ordered_on - f.first_day) / 30, count(DISTINCT o.customer_id) FROM orders o JOIN first_orders f USING (customer_id) GROUP BY 1;
WITH RECURSIVE chain AS (SELECT id, ARRAY[id] AS path FROM customers WHERE id = 1 UNION ALL SELECT c.id, path || c.id FROM chain JOIN customers c ON c.id / 2 = chain.id AND c.id <> ALL (path)) SELECT * FROM chain ORDER BY path;
SELECT region, string_agg(DISTINCT tier, '/' ORDER BY tier), array_agg(id ORDER BY joined DESC), json_agg(json_build_object('id', id) ORDER BY id) FROM customers GROUP BY 1;
SELECT count(*) FROM orders WHERE note LIKE 'né\_1%' OR note ILIKE 'NÉ_2_\%' OR status = '';
SELECT count(*) FROM orders WHERE NOT (status = 'paid' OR quantity > 5) AND is_paid IS NOT TRUE;
SELECT count(*) FROM orders WHERE status > 'S' AND status <= 'paid' AND ordered_on < timestamp '2024-06-01 12:00';
SELECT row_to_json(c), to_jsonb(c.*), json_build_object('c', c, 'r', ROW(id, 'x')) FROM customers c WHERE id < 4;
SELECT json_agg(t), jsonb_agg(t), json_object_agg(id, t) FROM (SELECT id, NULL::int AS "a""b", ARRAY[id] FROM customers ORDER BY id LIMIT 3) t;
SELECT json_agg(t) FROM (SELECT id FROM customers WHERE false) t;
SELECT to_json(t), to_json(g), to_json(a) FROM (SELECT NULL::int AS a) t, generate_series(1, 2) g, (SELECT 1) a;
SELECT json_agg(d ORDER BY c.id), count(row_to_json(d)) FROM customers c LEFT JOIN customers d ON d.id = c.id AND d.id <> 2 WHERE c.id < 5;
SELECT json_agg(d) FILTER (WHERE d.id IS NOT NULL) FROM customers c LEFT JOIN (SELECT 2 AS id) d ON d.id = c.id;
SELECT to_json(d) FROM customers c LEFT JOIN (SELECT 2 AS id) d ON d.id = c.id; -- refused
SELECT to_jsonb(c), (SELECT row_to_json(c)) FROM customers c WHERE id < 3 GROUP BY id;
SELECT json_agg(s) FROM (SELECT id, name FROM customers ORDER BY id LIMIT 1) s;
SELECT to_jsonb(c) FROM customers c WHERE id < 4;
SELECT count(c.*), count(c) FROM orders o LEFT JOIN customers c ON c.id = o.customer_id; -- refused
SELECT id FROM orders WHERE (ordered_on, ordered_on + 3) OVERLAPS (date '2024-01-01', date '2024-01-05'); -- refused
SELECT quantity FROM orders WHERE id < 100 ORDER BY quantity FETCH FIRST 2 ROWS WITH TIES; -- refused
SELECT count(*) FROM orders WHERE ordered_on < 'today' AND shipped_at < 'now' AND ordered_on <> 'yesterday' AND ordered_on <> 'tomorrow'; -- refused
SELECT count(*) FROM orders WHERE ordered_on > current_date - interval '100 years' AND shipped_at < now();
SELECT interval '1' day, interval '2' hour, interval '3' month, date '2024-01-31' + interval '1' month;
SELECT count(*) FROM orders WHERE CASE id WHEN -7 THEN 'rare' END = 'other' OR CASE WHEN id > -7 THEN NULL ELSE 'a' END >= 'b';
SELECT count(*) FROM (SELECT CASE WHEN id < -7 THEN 'negative' END AS label FROM orders) s WHERE label = 'other';
SELECT id FROM orders WHERE id > 8000 AND id < 9000 AND CASE id WHEN 1 THEN 'first' END > 'a';

-- Parameters
SELECT * FROM orders WHERE id = ?; -- parameters: 34
SELECT * FROM orders WHERE id = ?; -- parameters: 20001L
SELECT * FROM orders WHERE id = ?; -- parameters: 34.0
SELECT * FROM orders WHERE id = ?; -- parameters: 34.5D
SELECT * FROM orders WHERE id = ?; -- parameters: NULL
SELECT * FROM orders WHERE id = ?; -- parameters: '34'
SELECT * FROM orders WHERE id = ?; -- parameters: abc
SELECT id FROM orders WHERE id = ANY (?); -- parameters: {1,2,3,NULL,2}
SELECT id FROM orders WHERE id < 9 AND id <> ALL (?); -- parameters: {}
SELECT count(*) FROM orders WHERE status = ANY (?) AND customer_id IN (?, ?); -- parameters: {paid,""} | 7 | 14L
SELECT count(*), sum(amount * ?) FROM orders WHERE amount > ? AND ordered_on >= ?; -- parameters: 1.075 | 100.005 | 2024-03-01
SELECT count(*) FROM orders WHERE shipped_at BETWEEN ? AND ?::timestamptz + ?; -- parameters: 2024-03-02 00:00+02 | 2024-03-02 | 3 days
SELECT count(*) FROM orders WHERE (?::text IS NULL OR status = ?) AND note LIKE ?; -- parameters: NULL | 'paid' | 'né\_1%'
SELECT count(*) FROM customers WHERE tier = ?; -- parameters: 'a'
SELECT count(*) FROM customers WHERE tier = ? AND credit >= ?; -- parameters: bb | 49
SELECT id FROM orders ORDER BY id LIMIT ? OFFSET ?; -- parameters: 3 | 2L
SELECT id FROM orders ORDER BY id LIMIT ?; -- parameters: -1
SELECT date_trunc(?, shipped_at), count(*) FROM orders GROUP BY 1; -- parameters: 'week'
SELECT string_agg(name, ? ORDER BY id), percentile_cont(?) WITHIN GROUP (ORDER BY id) FROM customers; -- parameters: ', ' | 0.5D
SELECT round(amount, ?), lag(id, ?) OVER (ORDER BY id), sum(id) OVER (ORDER BY id ROWS ? PRECEDING) FROM orders WHERE id < 9; -- parameters: 1 | 2 | 1
SELECT n, name FROM unnest(?::int[]) n LEFT JOIN customers ON id = n; -- parameters: {1,13,1}
SELECT ?, ?, ?, ?, ?::date, ?::uuid, ?::jsonb, ?::bytea, ?::interval, ?::time, ?::numeric[]; -- parameters: 1 | 1.50 | 1.5D | 'é' | 2024-02-29 | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11 | {"a":1} | \x00ff | 1 day | 10:00 | {1.50}

-- A day in a RANGE frame follows the session's time zone.
SET TimeZone = 'America/New_York';
SELECT id, count(*) OVER (ORDER BY t RANGE '1 day' PRECEDING), count(*) OVER (ORDER BY t DESC RANGE BETWEEN '1 day' PRECEDING AND '1 day 2 hours' FOLLOWING) FROM (SELECT n AS id, timestamptz '2024-03-09 00:00' + nullif(n, 7) * interval '1 hour' AS t FROM generate_series(1, 80) n) s;
-- Near a daylight saving transition, t + '1 day' is not monotonic in t, but the frame bounds are.
SELECT id, count(*) OVER (w RANGE '1 day' PRECEDING), sum(id) OVER (w RANGE BETWEEN CURRENT ROW AND '1 day' FOLLOWING), count(*) OVER (w RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING), min(id) OVER (w RANGE BETWEEN '1 day' FOLLOWING AND '30 hours' FOLLOWING) FROM (SELECT n AS id, CASE WHEN n % 2 = 0 THEN timestamptz '2024-03-08 20:00' ELSE timestamptz '2024-11-01 20:00' END + nullif(n / 4, 7) * interval '17 minutes' AS t FROM generate_series(1, 900) n) s WINDOW w AS (ORDER BY t);
SELECT id, count(*) OVER (w RANGE '1 day' PRECEDING), sum(id) OVER (w RANGE BETWEEN CURRENT ROW AND '1 day' FOLLOWING), count(*) OVER (w RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING), min(id) OVER (w RANGE BETWEEN '1 day' FOLLOWING AND '30 hours' FOLLOWING) FROM (SELECT n AS id, CASE WHEN n % 2 = 0 THEN timestamptz '2024-03-08 20:00' ELSE timestamptz '2024-11-01 20:00' END + nullif(n / 4, 7) * interval '17 minutes' AS t FROM generate_series(1, 900) n) s WINDOW w AS (ORDER BY t DESC);
SELECT id, count(*) OVER (w RANGE '1 day' PRECEDING), sum(id) OVER (w RANGE BETWEEN CURRENT ROW AND '1 day' FOLLOWING), count(*) OVER (w RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING), min(id) OVER (w RANGE BETWEEN '1 day' FOLLOWING AND '30 hours' FOLLOWING) FROM (SELECT n AS id, CASE WHEN n % 2 = 0 THEN timestamptz '2024-03-08 20:00' ELSE timestamptz '2024-11-01 20:00' END + nullif(n / 4, 7) * interval '17 minutes' AS t FROM generate_series(1, 900) n) s WINDOW w AS (PARTITION BY id % 3 ORDER BY t NULLS FIRST);
SELECT id, count(*) OVER (w RANGE '1 day' PRECEDING), sum(id) OVER (w RANGE BETWEEN CURRENT ROW AND '1 day' FOLLOWING), count(*) OVER (w RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING), min(id) OVER (w RANGE BETWEEN '1 day' FOLLOWING AND '30 hours' FOLLOWING) FROM (SELECT n AS id, CASE WHEN n % 2 = 0 THEN timestamptz '2024-03-08 20:00' ELSE timestamptz '2024-11-01 20:00' END + nullif(n / 4, 7) * interval '17 minutes' AS t FROM generate_series(1, 900) n) s WINDOW w AS (PARTITION BY id % 3 ORDER BY t DESC NULLS LAST);
SET TimeZone = 'UTC';
SELECT count(DISTINCT (status, quantity)), count(DISTINCT (discount, note, shipped_at)), count((status, note)) FROM orders;
SELECT status, percentile_cont(0.37) WITHIN GROUP (ORDER BY shipped_at - ordered_on) FROM orders GROUP BY 1;
SELECT width_bucket(quantity, ARRAY[0, 5, 10]), width_bucket(amount, ARRAY[0.5, 100]), count(*) FROM orders GROUP BY 1, 2;
SELECT ntile(0) OVER () FROM orders;
SELECT v, pg_input_is_valid(v, 'integer'), pg_input_is_valid(v, 'numeric(3,1)'), pg_input_is_valid(v, 'date'), pg_input_is_valid(v, 'varchar(2)') FROM (VALUES ('12'), (' 1.25'), ('n/a'), ('2024-02-30'), ('2024-02-29'), (''), (NULL), ('99999999999')) s (v);
