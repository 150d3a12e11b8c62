-- Writes as a pipeline issues them, against rows in the tail and in files.
-- include: fixtures/orders
CREATE TABLE staging (LIKE orders);
INSERT INTO staging SELECT * FROM orders WHERE id % 4 = 0;
UPDATE staging SET id = id + 30000 WHERE id % 8 = 0;
UPDATE staging SET amount = amount * 1.075, note = NULL, discount = discount / 4;
MERGE INTO orders o USING staging s ON o.id = s.id WHEN MATCHED AND s.amount IS NULL THEN DELETE WHEN MATCHED AND o.is_paid THEN DO NOTHING WHEN MATCHED THEN UPDATE SET amount = s.amount, discount = s.discount WHEN NOT MATCHED AND s.quantity > 0 THEN INSERT VALUES (s.id, s.customer_id, 'merged', s.quantity, s.amount, s.weight, s.discount, s.ordered_on, s.shipped_at, DEFAULT, s.note) RETURNING merge_action(), o.id, old.amount, new.amount, s.id;
SELECT * FROM orders;
MERGE INTO orders o USING (SELECT id FROM customers) c ON o.customer_id = c.id WHEN NOT MATCHED BY SOURCE AND o.customer_id IS NULL THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET status = 'orphan';
MERGE INTO orders o USING staging s ON o.customer_id = s.customer_id WHEN MATCHED THEN UPDATE SET note = 'x';
MERGE INTO orders o USING staging s ON o.customer_id = s.customer_id WHEN MATCHED THEN DELETE;
MERGE INTO orders o USING (VALUES (1), (2)) s (id) ON o.id = s.id AND o.is_paid WHEN NOT MATCHED THEN INSERT (id, ordered_on) VALUES (s.id, '2024-01-01');
MERGE INTO orders o USING (VALUES (NULL::int)) s (id) ON o.id = s.id WHEN NOT MATCHED THEN INSERT (id, ordered_on) VALUES (s.id, '2024-01-01');
MERGE INTO orders o USING (VALUES (1, 0), (50001, 2)) s (id, divisor) ON o.id = s.id WHEN MATCHED THEN UPDATE SET quantity = 1 WHEN NOT MATCHED THEN INSERT (id, ordered_on, quantity) VALUES (s.id, '2024-01-01', 10 / s.divisor);
MERGE INTO orders o USING (VALUES (1, repeat('x', 30)), (50002, 'ok')) s (id, note) ON o.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, ordered_on, note) VALUES (s.id, '2024-01-01', s.note);
MERGE INTO orders o USING (VALUES (2.0), (4.5)) s (id) ON o.id = s.id WHEN MATCHED THEN UPDATE SET id = 60002 WHEN NOT MATCHED THEN INSERT (id, ordered_on) VALUES (s.id + 60000, '2024-01-01') RETURNING o.id;
MERGE INTO orders o USING (SELECT 1 WHERE false) s (id) ON o.id = s.id WHEN MATCHED THEN DELETE;
MERGE INTO items i USING (SELECT order_id, max(line_number) + order_id % 2 AS line_number, sum(price) AS total FROM items GROUP BY 1) s ON (i.order_id, i.line_number) = (s.order_id, s.line_number) WHEN MATCHED THEN UPDATE SET price = total WHEN NOT MATCHED THEN INSERT VALUES (s.order_id, s.line_number, 'sum', total);
SELECT * FROM items;
INSERT INTO orders SELECT * FROM staging;
INSERT INTO orders SELECT * FROM staging ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO orders SELECT * FROM staging ON CONFLICT (id) DO UPDATE SET amount = orders.amount + excluded.amount, note = coalesce(excluded.note, orders.note) WHERE orders.status IS DISTINCT FROM excluded.status RETURNING id, old.amount, amount;
INSERT INTO orders SELECT * FROM staging ON CONFLICT (id) DO UPDATE SET (status, amount) = (excluded.status, excluded.amount) WHERE (orders.status, orders.amount) IS DISTINCT FROM (excluded.status, excluded.amount);
INSERT INTO orders (id, ordered_on) VALUES (3, '2020-01-01'), (17, '2020-01-01');
INSERT INTO orders (id, ordered_on) VALUES (70001, '2020-01-01'), (5, '2020-01-01');
INSERT INTO orders (id, ordered_on, quantity) VALUES (5, '2020-01-01', 1) ON CONFLICT (id) DO UPDATE SET quantity = 40000;
INSERT INTO orders (id, ordered_on) VALUES (5, '2020-01-01') ON CONFLICT (id) DO UPDATE SET id = 6;
INSERT INTO orders (id, ordered_on) VALUES (5, '2020-01-01'), (5, '2020-01-02') ON CONFLICT (id) DO UPDATE SET note = 'x' WHERE false;
INSERT INTO orders (id, ordered_on) VALUES (70002, '2020-01-01'), (70002, '2020-01-02') ON CONFLICT (id) DO UPDATE SET note = 'x' WHERE false;
INSERT INTO orders (id, ordered_on) VALUES (70003, '2020-01-01'), (70003, '2020-01-02') ON CONFLICT DO NOTHING RETURNING id, ordered_on;
INSERT INTO orders (id, ordered_on) SELECT 71000 + n % 5, date '2020-01-01' + n FROM generate_series(1, 20 + :bulk_rows) n ORDER BY n DESC ON CONFLICT DO NOTHING RETURNING id, ordered_on;
INSERT INTO orders (id, ordered_on, quantity) VALUES (?, ?, ?), (?, ?, ?) ON CONFLICT (id) DO UPDATE SET quantity = orders.quantity + excluded.quantity RETURNING id, quantity; -- parameters: 6 | 2024-01-01 | 2 | 70004L | 2024-01-02 | NULL
INSERT INTO orders (id, ordered_on, amount, note) VALUES (?, ?, ?, ?) RETURNING *; -- parameters: 70005 | 2024-01-01 | 1.005 | 'é'
INSERT INTO orders (id, ordered_on, amount, discount) VALUES (?, ?, ?, ?) RETURNING *; -- parameters: 70006.5 | 2024-01-01 10:00 | 0.1D | 0.10
INSERT INTO orders (id, ordered_on, note) VALUES (?, ?, ?); -- parameters: 70008 | 2024-01-01 | 'more than twenty characters'
INSERT INTO orders (id, ordered_on) VALUES (?, ?); -- parameters: 70008 | '2024-01-01'
INSERT INTO orders (id, ordered_on) VALUES (?, ?); -- parameters: NULL | 2024-01-01
UPDATE orders SET amount = amount - ?, status = ? WHERE id = ? RETURNING amount; -- parameters: 0.005 | 'edited' | 7
DELETE FROM orders WHERE id = ANY (?) RETURNING id; -- parameters: {8,9,9,13}
UPDATE orders o SET note = c.region, discount = c.credit FROM customers c WHERE c.id = o.customer_id AND c.tier = 'a';
UPDATE orders o SET amount = (SELECT sum(price) FROM items WHERE order_id = o.id) WHERE id < 50;
UPDATE orders SET quantity = customer_id, customer_id = quantity WHERE id < 30;
UPDATE orders SET quantity = quantity * 2000;
UPDATE orders SET ordered_on = shipped_at;
UPDATE orders SET ordered_on = shipped_at WHERE shipped_at IS NOT NULL AND id % 2 = 0;
UPDATE orders SET amount = amount * 1e9;
UPDATE orders SET amount = amount / 3, weight = amount, note = quantity WHERE id % 5 = 1;
UPDATE orders SET discount = amount / 7 WHERE id % 5 = 2;
UPDATE orders SET amount = amount WHERE false RETURNING *;
UPDATE orders SET amount = (SELECT max(amount) FROM orders) + 1 WHERE id IN (SELECT id FROM orders ORDER BY id LIMIT 3);
DELETE FROM orders a USING orders b WHERE a.customer_id = b.customer_id AND a.ordered_on = b.ordered_on AND a.id > b.id;
DELETE FROM orders WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY customer_id ORDER BY id) AS position FROM orders) s WHERE position > 30);
DELETE FROM items WHERE order_id NOT IN (SELECT id FROM orders);
SELECT * FROM orders;
SELECT status, count(*), sum(amount) FROM orders GROUP BY 1;
SELECT count(*), sum(price) FROM items;

-- Derived tables and schema changes over existing rows
CREATE TABLE summary AS SELECT customer_id, count(*) AS order_count, sum(amount) AS total, avg(amount) AS mean, sum(quantity) AS quantity, max(note) AS note, 'x' AS label, array_agg(id ORDER BY id) AS ids FROM orders GROUP BY 1;
SELECT * FROM summary;
INSERT INTO summary (total, mean) VALUES (1.23456, 1.23456) RETURNING total, mean;
SELECT column_name, data_type, numeric_precision, numeric_scale, character_maximum_length FROM information_schema.columns WHERE table_name = 'summary';
CREATE TABLE ratios AS SELECT id, round(1.0 / id, 12) AS ratio, amount * 1.5 AS raised, 0.5 AS half FROM orders;
SELECT * FROM ratios WHERE id < 5000;
UPDATE ratios SET half = 123.456 WHERE id = 7 RETURNING half;
SELECT id, name INTO names FROM customers;
ALTER TABLE orders ADD COLUMN source text NOT NULL DEFAULT 'legacy', ADD COLUMN fee numeric DEFAULT 1.50, ADD COLUMN tags text[] DEFAULT '{a}';
INSERT INTO orders (id, ordered_on, source, fee) VALUES (80001, '2024-01-01', 'api', NULL);
SELECT source, fee, tags, count(*) FROM orders GROUP BY 1, 2, 3;
SELECT count(*) FROM orders WHERE source = 'legacy' AND fee > 1;
ALTER TABLE orders ADD COLUMN loaded_at timestamptz NOT NULL DEFAULT now();
SELECT count(loaded_at), count(DISTINCT loaded_at) FROM orders;
ALTER TABLE orders DROP COLUMN loaded_at;
ALTER TABLE orders DROP COLUMN note;
ALTER TABLE orders ADD COLUMN note int;
ALTER TABLE orders RENAME COLUMN amount TO total;
UPDATE orders SET note = id WHERE id < 12;
SELECT * FROM orders WHERE id < 20;
SELECT count(note), sum(total) FROM orders;
ALTER TABLE orders ALTER COLUMN note SET NOT NULL;
ALTER TABLE orders ADD COLUMN required int NOT NULL;
ALTER TABLE customers ALTER COLUMN region TYPE varchar(30);
ALTER TABLE customers ALTER COLUMN region TYPE text;
ALTER TABLE staging ALTER COLUMN customer_id TYPE bigint;
ALTER TABLE staging ADD PRIMARY KEY (id, note);
ALTER TABLE staging ADD PRIMARY KEY (ordered_on);
ALTER TABLE staging ADD PRIMARY KEY (id);
INSERT INTO staging SELECT * FROM staging LIMIT 1;
TRUNCATE staging, items;
INSERT INTO items VALUES (7, 1, 'again', 1);
SELECT * FROM items;

-- Keys of other types, and a table without a key
CREATE TABLE keyed (t text, c char(3), n numeric, f float8, d timestamptz, u uuid, v int, PRIMARY KEY (t, c, n, f, d, u));
INSERT INTO keyed SELECT 'k' || g, 'a', 1.0, 0, '2024-01-01 00:00+00', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', g FROM generate_series(0, :bulk_rows) g;
INSERT INTO keyed VALUES ('k0', 'a ', 1.00, '-0', '2024-01-01 01:00+01', 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', 1);
INSERT INTO keyed VALUES ('k0', 'a ', 1.00, '-0', '2024-01-01 01:00+01', 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', 5) ON CONFLICT ON CONSTRAINT keyed_pkey DO UPDATE SET v = excluded.v RETURNING *;
INSERT INTO keyed VALUES ('k0 ', 'a', 1, 0, '2024-01-01 00:00+00', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 1) RETURNING *;
SELECT v FROM keyed WHERE t = 'k0' AND c = 'a' AND n = 1 AND f = 0 AND d = '2024-01-01' AND u = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11';
CREATE TABLE events AS SELECT g % 3 AS kind FROM generate_series(1, 9 + :bulk_rows) g;
INSERT INTO events SELECT * FROM events;
UPDATE events SET kind = kind + 1 WHERE kind > 0;
DELETE FROM events WHERE kind = 2;
MERGE INTO events USING (VALUES (0), (7), (7)) s (kind) ON events.kind = s.kind WHEN MATCHED THEN UPDATE SET kind = -1 WHEN NOT MATCHED THEN INSERT VALUES (s.kind);
SELECT kind, count(*) FROM events GROUP BY 1;
DELETE FROM events;
SELECT count(*), max(kind) FROM events;
