-- include: fixtures/orders
-- Numerics with more than 20 fractional digits, in every position of a query.
SELECT 1.0 / 7000, avg(amount) / sum(quantity) * 100, round(sum(amount) / sum(id), 4) FROM orders;
SELECT * FROM (SELECT id, amount / 70000000 AS r FROM orders) s ORDER BY r DESC, id LIMIT 20;
SELECT status, sum(amount / 7e9), avg(quantity / 3e12), min(amount / -7e9), max(amount / 7e9), stddev(amount / 7e9) FROM orders GROUP BY 1;
SELECT sum(r * r), sum(-r * r * 0.37), sum(r) FILTER (WHERE r < 0) FROM (SELECT amount / 7e6 AS r FROM orders) s;
SELECT sum(DISTINCT quantity / 7e30), avg(DISTINCT quantity / 7e9), count(DISTINCT quantity / 7e30), sum(DISTINCT discount + 1), sum(DISTINCT credit) FROM orders, customers c WHERE c.id = 7 AND discount > 0;
SELECT quantity / 7e30 AS r, count(*), grouping(quantity / 7e30) FROM orders GROUP BY ROLLUP (1) ORDER BY 1, 3;
SELECT DISTINCT quantity / 7e30 FROM orders;
SELECT quantity / 7e30 FROM orders UNION SELECT id / 7e30 FROM customers;
SELECT quantity / 7e30 FROM orders EXCEPT SELECT id / 7e30 FROM customers;
SELECT id, rank() OVER (ORDER BY quantity / 7e30), sum(amount / 7e9) OVER (PARTITION BY quantity / 7e30 ORDER BY id), lag(amount / 7e9) OVER (ORDER BY id) FROM orders WHERE id < 60;
SELECT id, count(*) OVER (ORDER BY credit RANGE BETWEEN 30.5 PRECEDING AND CURRENT ROW) FROM customers;
SELECT count(*) OVER (ORDER BY credit / 7e9 RANGE 1 PRECEDING) FROM customers; -- refused
SELECT array_agg(DISTINCT quantity / 7e25), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount / 7e25) FROM orders;
SELECT count(*) FROM orders WHERE quantity / 7e30 IN (SELECT id / 7e30 FROM customers);
SELECT count(*) FROM orders WHERE quantity / 7e30 NOT IN (SELECT id / 7e30 FROM customers);
SELECT count(*) FROM orders WHERE (quantity / 7e30, customer_id) IN (SELECT id / 7e30, id FROM customers);
SELECT id, quantity / 7e30 > ALL (SELECT id / 7e30 FROM customers WHERE id < 5), amount IN (SELECT credit FROM customers), discount NOT IN (SELECT price FROM items), discount < ANY (SELECT amount FROM orders) FROM orders WHERE id < 60;
SELECT count(*) FROM orders o JOIN customers c ON o.quantity / 7e30 = c.id / 7e30;
SELECT count(*) FROM orders o JOIN customers c ON o.quantity / 7e30 < c.id / 7e30 AND o.amount > c.credit;
SELECT count(*) FROM orders o WHERE amount < (SELECT 0.2 * avg(amount / 3) FROM orders p WHERE p.status = o.status);
SELECT count(*) FROM orders WHERE quantity > 1 - 1 / 7e30 AND amount <> 1 / 7e30 AND discount IN (0, 1 / 7e30, NULL);
SELECT id FROM customers WHERE ARRAY[credit] = ARRAY[24.69::numeric(6,2)] OR ARRAY[id / 7e30] < ARRAY[2 / 7e30];
WITH RECURSIVE loan (month, balance) AS (SELECT 0, 1000::numeric UNION ALL SELECT month + 1, balance * (1 + 0.05 / 12) - 30 FROM loan WHERE month < 36) SELECT * FROM loan;
CREATE TABLE ratios AS SELECT id, amount / 7e9 AS r, 0.5 + quantity / 7e30 AS near, ARRAY[id / 7e9, NULL] AS list FROM orders;
INSERT INTO ratios SELECT n, n / -3e12, -0.5 + 1 / 3e30 FROM generate_series(30000, 30010 + :bulk_rows) n;
SELECT * FROM ratios WHERE id < 30020;
SELECT count(*) FILTER (WHERE near = 0.5), count(*) FILTER (WHERE near > 0.5), count(*) FILTER (WHERE near >= 0.5), count(*) FILTER (WHERE near < 0.5), count(*) FILTER (WHERE near <= 0.5), count(*) FILTER (WHERE 0.5 <> near), count(*) FILTER (WHERE near IS DISTINCT FROM 0.5) FROM ratios;
SELECT count(*), sum(r) FROM ratios WHERE near > 0.5;
SELECT count(*), sum(r) FROM ratios WHERE near <= 0.5 AND r BETWEEN -1 AND 0;
SELECT DISTINCT near::int, near::numeric(30,25), near::text, near::float8 FROM ratios;
UPDATE ratios SET r = r / 3 WHERE id % 2 = 0;
SELECT sum(r), min(r), max(near) FROM ratios;
