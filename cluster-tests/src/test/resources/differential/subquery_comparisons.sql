-- IN, ANY and ALL whose sides have different numeric types, or several columns with NULLs.
CREATE TABLE orders (id int PRIMARY KEY, quantity bigint, wide numeric(38, 0), fine numeric(38, 30));
INSERT INTO orders VALUES (1, 4, 10, 10.000000000000000000000000000001), (2, 6, 99999999999999999999999999999999999999, 9.6), (3, NULL, -99999999999999999999999999999999999999, -0.5);
CREATE TABLE payments (id int PRIMARY KEY, amount numeric(12, 2), product int);
INSERT INTO payments SELECT i, (ARRAY[9.60, 10.00, 10.40, -0.50, -0.40, NULL, 9999999999.99])[1 + i % 7], nullif(i % 3, 2) FROM generate_series(1, 21 + :bulk_rows) i;
DELETE FROM payments WHERE id > 21;
SELECT id, amount IN (SELECT sum(quantity) FROM orders), amount NOT IN (SELECT sum(quantity) FROM orders) FROM payments;
SELECT id, amount > ALL (SELECT sum(quantity) FROM orders), amount < ANY (SELECT sum(quantity) FROM orders) FROM payments;
SELECT id, amount IN (SELECT wide FROM orders), amount >= ALL (SELECT wide FROM orders WHERE id <> 2), amount <= ALL (SELECT wide FROM orders WHERE id < 3) FROM payments;
SELECT id, amount IN (SELECT fine FROM orders), amount >= ALL (SELECT fine FROM orders), amount > ANY (SELECT fine FROM orders) FROM payments;
SELECT id, wide IN (SELECT amount FROM payments WHERE amount <> 10), wide > ALL (SELECT amount FROM payments WHERE amount < 10) FROM orders;
SELECT id, wide IN (SELECT fine FROM orders), wide < ANY (SELECT fine FROM orders), fine IN (SELECT quantity + 4 FROM orders) FROM orders;
SELECT id, (amount, product) IN (SELECT sum(quantity), 1 FROM orders), (amount, product) NOT IN (SELECT wide, id FROM orders) FROM payments;
SELECT id, amount IN (SELECT wide FROM orders o WHERE o.id >= p.product), amount < ALL (SELECT wide FROM orders o WHERE o.id = p.product) FROM payments p;
SELECT id, (amount, product) IN (SELECT wide, id FROM orders o WHERE o.id >= p.product) FROM payments p;
SELECT id, amount IN (SELECT round(amount) FROM payments), trunc(amount) IN (SELECT amount FROM payments WHERE amount <> 10) FROM payments;
SELECT sum(quantity) FROM orders HAVING sum(quantity) >= ALL (SELECT sum(quantity) * 1.04 FROM orders);
SELECT p.id, o.id, amount = wide, amount < wide, amount >= fine, wide < fine, amount IS DISTINCT FROM wide, amount BETWEEN fine AND wide FROM payments p, orders o;
SELECT p.id, o.id, amount IN (wide, quantity), amount IN (wide, fine), wide IN (10.4, 9.6), CASE amount WHEN wide THEN 1 END, nullif(amount, wide) FROM payments p, orders o;
SELECT p.id, o.id FROM payments p JOIN orders o ON amount = wide;
SELECT p.id, o.id FROM payments p JOIN orders o ON amount < wide AND amount > fine;
SELECT id, amount = ANY (ARRAY(SELECT wide FROM orders)), amount > ALL (ARRAY(SELECT sum(quantity) FROM orders)) FROM payments;
-- A member that the operand's type cannot hold still makes the result NULL.
SELECT id, (amount, product) NOT IN (SELECT 1.005, 1), (amount, product) IN ((1.005, 1), (7, 2)) FROM payments;
SELECT id FROM payments WHERE (amount, product) NOT IN (SELECT 1.005, id FROM orders);
SELECT id FROM payments WHERE (amount, product) NOT IN ((1.005, 1), (7, 2));
SELECT id, (amount, product) IN (SELECT 10.00, 5000000000), (amount, product) IN (SELECT 1.005, NULL::int) FROM payments;
-- A row comparison with an uncorrelated query, inside a correlated one.
CREATE TABLE recalls (batch int, payment int, product int);
INSERT INTO recalls VALUES (1, 7, 1), (2, 4, NULL), (2, NULL, 5);
SELECT id FROM orders o WHERE EXISTS (SELECT FROM payments p WHERE p.product = o.id AND (p.id, p.product) NOT IN (SELECT payment, product FROM recalls WHERE batch = (SELECT max(batch) FROM recalls)));
SELECT id, (SELECT count(*) FROM payments p WHERE p.product = o.id AND (p.id, p.product) NOT IN (SELECT payment, product FROM recalls WHERE batch IN (SELECT max(batch) FROM recalls))) FROM orders o;
SELECT o.id, s.* FROM orders o, LATERAL (SELECT p.id, (p.id, p.product) IN (SELECT payment, product FROM recalls WHERE batch = (SELECT 2)) FROM payments p WHERE p.id > o.id) s;
SELECT o.id, s.* FROM orders o, LATERAL (SELECT p.id, (p.id, o.id) IN (SELECT payment, product FROM recalls) FROM payments p) s;
SELECT o.id, s.* FROM orders o, LATERAL (SELECT p.id, p.product IN (SELECT product FROM recalls WHERE batch = (SELECT 1)), p.id IN (SELECT payment FROM recalls WHERE batch = (SELECT 2)), p.id > ALL (SELECT payment FROM recalls WHERE batch = (SELECT 2)) FROM payments p WHERE p.id IS DISTINCT FROM o.quantity) s;
SELECT id, (SELECT (o.id, o.quantity) NOT IN (SELECT payment, product FROM recalls WHERE batch = (SELECT 2))) FROM orders o;
SELECT id, (id, product) NOT IN (SELECT payment, product FROM recalls WHERE batch = (SELECT max(batch) FROM recalls)) FROM payments;
DELETE FROM payments WHERE amount <= ALL (SELECT sum(quantity) FROM orders) RETURNING id;
DELETE FROM payments WHERE (amount, product) NOT IN (SELECT 1.005, 1) RETURNING id;
-- A volatile operand is evaluated once, and a volatile condition stays above EXCEPT.
SELECT count(*) FROM generate_series(1, 200) WHERE floor(random() * 2) IN (0, 1) AND floor(random() * 2)::int = ANY (ARRAY[0, 1]);
SELECT count(*) FROM (SELECT generate_series(1, 200) EXCEPT SELECT generate_series(1, 200)) s WHERE random() < 0.5;
