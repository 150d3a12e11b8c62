-- A computed column of a subquery must not fail on a row that a join, or a condition above the join, removes.
CREATE TABLE facts (id int PRIMARY KEY, attribute_id int, content text, divisor int);
INSERT INTO facts SELECT n, n % 4, CASE WHEN n % 2 = 0 THEN n::text ELSE 'word' END, 1 - n % 2 FROM generate_series(1, 200 + :bulk_rows) n;
CREATE TABLE attributes (attribute_id int PRIMARY KEY, is_number boolean);
INSERT INTO attributes SELECT n, n % 2 = 0 FROM generate_series(0, 5) n;
CREATE VIEW typed AS SELECT id, attribute_id, content::int AS amount, id / divisor AS ratio FROM facts;
CREATE VIEW doubled AS SELECT id, attribute_id, amount * 2 AS amount FROM typed WHERE id > 10;
SELECT count(*), sum(amount), sum(ratio) FROM attributes JOIN typed USING (attribute_id) WHERE id % 2 = 0;
SELECT count(*), sum(amount) FROM attributes JOIN typed USING (attribute_id) WHERE is_number;
SELECT id, amount FROM attributes a, doubled d WHERE a.attribute_id = d.attribute_id AND is_number AND id < 50 ORDER BY amount;
SELECT a.attribute_id, count(*), sum(amount), count(ratio) FROM attributes a LEFT JOIN typed t ON t.attribute_id = a.attribute_id AND id % 2 = 0 GROUP BY 1;
SELECT sum(x.amount + y.amount) FROM typed x JOIN doubled y ON y.id = x.id + 2 JOIN attributes a ON a.attribute_id = x.attribute_id AND is_number;
CREATE TABLE amounts AS WITH parsed AS (SELECT id, attribute_id, content::numeric(12,2) AS amount FROM facts) SELECT id, amount FROM parsed JOIN attributes USING (attribute_id) WHERE is_number;
SELECT count(*), sum(amount) FROM amounts;
-- A column that is not NULL for NULL operands must still be NULL in an unmatched row.
SELECT a.attribute_id, sum(amount), sum(share) FROM typed JOIN attributes a USING (attribute_id) LEFT JOIN (SELECT id AS other_id, coalesce(8 / id, 7) AS share FROM facts) o ON other_id = a.attribute_id WHERE is_number GROUP BY 1;
-- A row that the join keeps still fails.
SELECT sum(amount) FROM attributes JOIN typed USING (attribute_id);
-- Filters, subqueries and lateral joins remove rows too.
CREATE VIEW even AS SELECT * FROM typed WHERE id % 2 = 0;
CREATE VIEW listed AS SELECT * FROM typed WHERE attribute_id IN (SELECT attribute_id FROM attributes WHERE is_number);
SELECT sum(amount) FROM even;
SELECT sum(amount) FROM listed;
SELECT sum(amount) FROM typed t WHERE NOT EXISTS (SELECT FROM attributes WHERE NOT is_number AND attribute_id = t.attribute_id);
SELECT (SELECT sum(amount) FROM typed JOIN attributes USING (attribute_id) WHERE is_number);
SELECT attribute_id, (SELECT sum(amount) FROM typed WHERE attribute_id = a.attribute_id) FROM attributes a WHERE is_number;
SELECT sum(amount) FROM typed t, LATERAL (SELECT FROM attributes WHERE is_number AND attribute_id = t.attribute_id) a;
SELECT sum(CASE WHEN id % 2 = 0 THEN amount END) FROM typed;
-- Unions.
CREATE VIEW appended AS SELECT id, attribute_id, amount FROM typed UNION ALL SELECT 0, 0, 7 UNION ALL SELECT -id, attribute_id, ratio FROM typed;
SELECT count(*), sum(amount) FROM appended WHERE id % 2 = 0;
SELECT count(*), sum(amount) FROM appended JOIN attributes USING (attribute_id) WHERE attribute_id % 2 = 0;
SELECT id, amount FROM appended WHERE id % 50 = 0;
SELECT sum(amount) FROM appended WHERE id % 3 = 0;
SELECT count(*), sum(amount) FROM (SELECT id, amount FROM typed UNION SELECT id, ratio FROM typed) u WHERE id % 2 = 0;
SELECT max(ratio) FROM (SELECT i, 100 / i AS ratio FROM generate_series(0, 9) i UNION ALL SELECT 1, 1) r WHERE i % 5 <> 0;
-- A condition on a grouping key, or above a sort.
SELECT sum(amount) FROM (SELECT DISTINCT attribute_id, amount FROM typed) d WHERE attribute_id % 2 = 0;
SELECT * FROM (SELECT attribute_id, sum(amount) FROM typed GROUP BY 1) g WHERE attribute_id % 2 = 0;
SELECT sum(amount) FROM (SELECT * FROM typed ORDER BY amount) s WHERE id % 2 = 0;
-- A lateral subquery reads or defines the column.
SELECT count(*) FROM typed t, LATERAL (SELECT z FROM generate_series(t.amount, 10) z) l WHERE id % 2 = 0;
SELECT sum(next_amount) FROM typed t, LATERAL (SELECT amount + 1 AS next_amount) l, attributes a WHERE a.attribute_id = t.attribute_id AND is_number;
SELECT id, amount FROM facts f, LATERAL (SELECT content::int AS amount) l, attributes a WHERE a.attribute_id = f.attribute_id AND is_number AND id < 20;
SELECT count(*) FROM (SELECT i, 4 / i AS ratio FROM generate_series(0, 2) i) r, LATERAL (SELECT z FROM generate_series(1, r.ratio) z) l WHERE EXISTS (SELECT FROM generate_series(1, 9) k WHERE k = i);
-- A WITH query that is used twice.
WITH w AS NOT MATERIALIZED (SELECT * FROM typed) SELECT sum(x.amount + y.ratio) FROM w x JOIN w y USING (id) JOIN attributes a ON a.attribute_id = x.attribute_id AND is_number;
WITH w AS (SELECT * FROM listed) SELECT sum(x.amount + y.ratio) FROM w x JOIN w y USING (id);
WITH RECURSIVE r AS (SELECT amount FROM listed WHERE id < 5 UNION ALL SELECT amount + 2 FROM r WHERE amount < 9) SELECT sum(amount) FROM r;
-- The nullable side of an outer join.
CREATE VIEW defaulted AS SELECT id, attribute_id, coalesce(content::int, 7) AS amount FROM facts;
SELECT a.attribute_id, count(amount), sum(amount) FROM attributes a LEFT JOIN defaulted d ON d.attribute_id = a.attribute_id AND id % 2 = 0 GROUP BY 1;
SELECT a.attribute_id, amount FROM attributes a LEFT JOIN defaulted d ON d.id = a.attribute_id AND id % 2 = 0;
SELECT a.attribute_id, id, share FROM attributes a FULL JOIN (SELECT id, coalesce(8 / nullif(divisor, 0), 7) AS share FROM facts WHERE id < 9) s ON id = a.attribute_id;
-- FILTER, and the conditions of a correlated subquery.
SELECT sum(amount) FILTER (WHERE id % 2 = 0), count(*) FROM typed;
SELECT count(*) FROM typed t WHERE id < 100 AND (SELECT count(*) FROM attributes a WHERE a.attribute_id + 0 = t.attribute_id AND is_number AND a.attribute_id + 0 < amount) > 0;
-- A copy of a condition below a join reads no column that only a branch reads.
SELECT id, total FROM (SELECT v.* FROM derived v JOIN attributes a ON a.attribute_id = v.attribute_id AND a.bound < 12) v WHERE CASE WHEN id::text::int % 2 = 0 THEN (ratio::text || '0')::int > 20 END;
SELECT id, amount FROM (SELECT l.* FROM typed v, LATERAL (SELECT v.id, (v.ratio::text || '0')::int % 99 AS amount) l) v WHERE CASE WHEN id::text::int % 2 = 0 THEN amount > 20 END;
