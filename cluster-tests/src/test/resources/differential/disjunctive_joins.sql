-- Joins on an OR of equalities, in which a pair of rows can match several alternatives.
CREATE TABLE t (id int, a bigint, b numeric, s text);
INSERT INTO t VALUES (1, 1, 1.0, 'x'), (2, 1, 2, 'x'), (2, 1, 2, 'x'), (3, NULL, 1.00, NULL), (4, 9223372036854775807, NULL, 'y'), (NULL, NULL, NULL, NULL), (6, 7, 8, 'z');
SELECT * FROM t p JOIN t q ON p.id = q.a OR p.s = q.s;
SELECT * FROM t p JOIN t q ON p.id IN (q.a, q.id + 1, q.a);
SELECT * FROM t p, t q WHERE (p.a = q.b AND p.id > 1) OR (q.s = p.s AND q.id < 2) OR p.b = q.b;
SELECT * FROM t p LEFT JOIN t q ON (q.id = p.a OR q.id = p.b) AND p.s IS NOT NULL;
SELECT * FROM t p RIGHT JOIN t q ON (q.id = p.a AND p.id > 1) OR q.id = p.b;
SELECT * FROM t p JOIN t q ON p.id = q.a OR p.s = q.s LEFT JOIN t r ON r.id = p.b OR r.id = q.b WHERE r.s IS NULL;
SELECT * FROM t p JOIN t q ON p.id = q.a OR p.s = q.s UNION ALL SELECT * FROM t p RIGHT JOIN t q ON p.id = q.a OR p.id = q.b;
SELECT id FROM t o WHERE EXISTS (SELECT FROM t p LEFT JOIN t q ON q.id = p.a OR q.id = p.b WHERE p.id = o.id AND q.id IS NULL);
WITH RECURSIVE r(id) AS (SELECT 1 UNION SELECT t.id FROM r LEFT JOIN t ON t.a = r.id OR t.b = r.id) SELECT * FROM r;
SELECT * FROM t p JOIN t q ON (p.a < 100 AND p.a + 1 = q.id) OR p.id = q.id;
UPDATE t SET s = 'matched' FROM t q WHERE t.id = q.a OR t.id = q.b RETURNING t.*;
MERGE INTO t USING (VALUES (6, 8), (50, 51)) v(k, l) ON id = k OR b = l WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (k) RETURNING id;
SELECT id, NOT EXISTS (SELECT FROM t WHERE id > 1 AND (a = o.id OR (b = o.b AND s IS NOT NULL))) FROM t o;
-- Integer keys that would overflow for the rows that another condition excludes.
SELECT count(*) FROM (VALUES (1), (2147483647)) a(x) JOIN generate_series(4, 5) y ON x < y AND x * 2 < y;
SELECT * FROM (VALUES (1), (2147483647), (NULL)) a(x) LEFT JOIN generate_series(4, 5) y ON x < y AND x * 2 + 2 < y;
SELECT * FROM (VALUES (1), (9223372036854775807)) a(x), generate_series(4, 5) y WHERE x < y AND x * x <> y;
SELECT * FROM (VALUES (1), (2147483647)) a(x) JOIN generate_series(4, 5) y ON x <> y AND x * 2 > y;
SELECT * FROM (VALUES (1), (3), (2147483647), (NULL)) a(x) LEFT JOIN generate_series(1, 5) y ON x = y OR (x < 9 AND x + 1 = y) OR x = y * 3;
SELECT * FROM (VALUES (1), (3), (2147483647), (NULL)) a(x), generate_series(1, 5) y WHERE x = y OR (x < 9 AND x + 1 = y) OR x = y * 3;
SELECT * FROM (VALUES (2), (-9223372036854775808)) a(x) JOIN generate_series(1, 5) y ON x = y - 1 OR (x > 0 AND x * x = y);
SELECT * FROM generate_series(1, 5) x LEFT JOIN generate_series(1, 5) y ON x IN (y - 1, y + 1);
