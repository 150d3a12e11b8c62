-- Subqueries that DuckDB plans wrongly unless they are lowered first.
CREATE TABLE a (x int, y int);
CREATE TABLE b (x int, y int);
CREATE TABLE flags (f int);
INSERT INTO a VALUES (1, 1), (1, 2), (2, NULL), (NULL, 3), (3, 3), (3, 3), (5, 0);
INSERT INTO b VALUES (1, 2), (1, 7), (1, 4), (2, 2), (2, NULL), (NULL, NULL), (4, 1), (3, 1);
INSERT INTO flags VALUES (1);
-- A second row of a scalar subquery.
SELECT (SELECT b.y FROM b WHERE b.x = a.x AND b.y <> a.y) FROM a;
SELECT (SELECT b.y FROM b WHERE b.x = a.x AND b.y > a.y) FROM a;
SELECT (SELECT b.y FROM b WHERE b.x = a.x AND (b.y + a.y) % 2 = 1) FROM a;
SELECT (SELECT b.y FROM b WHERE b.x = a.x AND b.y > a.y + 4) FROM a;
SELECT (SELECT b.y FROM b WHERE b.x = a.x) FROM a;
SELECT (SELECT max(b.y) FROM b WHERE b.x = a.x + 10 UNION ALL SELECT 1) FROM a;
-- NULL in a correlated IN, ANY or ALL.
SELECT x, y NOT IN (SELECT b.y FROM b WHERE b.x = a.x AND (SELECT f FROM flags) = 1) FROM a;
SELECT x, y IN (SELECT b.y FROM b, flags WHERE b.x = a.x AND f = 1) FROM a;
SELECT x, y NOT IN (SELECT b.y FROM flags, (SELECT y FROM b WHERE b.x = a.x) b) FROM a;
SELECT x, y < ANY (SELECT b.y + (SELECT f FROM flags) FROM b WHERE b.x = a.x) FROM a;
SELECT x FROM a WHERE y = ALL (SELECT (SELECT f FROM flags WHERE f > 1) FROM generate_series(2, a.x));
SELECT (x, y) IN (SELECT b.x, b.y FROM b WHERE b.y <> a.x), (x, y) NOT IN (SELECT b.x, b.y FROM b WHERE b.x <= a.x) FROM a;
SELECT x FROM a WHERE (x, x + 1) IN (SELECT b.x, b.y FROM b WHERE b.y <> a.x);
SELECT x FROM a WHERE (5 IN ((SELECT max(5) WHERE x > 2), 5)) = true;
-- Correlation by values that are equal but not identical, and by arrays.
CREATE TABLE lists (id int, elements int[], f float8);
INSERT INTO lists VALUES (1, '{NULL,1,2,NULL,3,4}', 0), (2, '{1,1}', '-0'), (3, '{}', 'nan'), (4, NULL, NULL);
SELECT id, (SELECT count(*) FROM unnest(elements) l JOIN unnest(elements) r ON l = r) FROM lists;
SELECT (SELECT count(*) FROM unnest(elements) l JOIN unnest(elements) r ON l = r) FROM lists WHERE id = 1;
SELECT count(*) FROM (SELECT elements, unnest(elements) e FROM lists) l JOIN (SELECT elements, unnest(elements) e FROM lists) r ON l.e = r.e AND l.elements = r.elements;
SELECT count(*) FROM (SELECT elements, unnest(elements) e FROM lists WHERE id = 1) l JOIN (SELECT elements, unnest(elements) e FROM lists WHERE id = 1) r ON l.e = r.e AND l.elements IS NOT DISTINCT FROM r.elements;
SELECT id, (SELECT max(lists.f::text || flags.f) FROM flags) FROM lists;
-- The row of an aggregation of no rows.
SELECT * FROM a, LATERAL (SELECT sum(b.y) FROM b WHERE b.x = a.x ORDER BY 1) s;
SELECT x, (SELECT rank() OVER () FROM (SELECT sum(b.y) FROM b WHERE b.x = a.x) s) FROM a;
SELECT x, (SELECT 1 FROM (SELECT sum(b.y) FROM b WHERE b.x = a.x) s), EXISTS (SELECT max(b.y) FROM b WHERE b.x = a.x) FROM a;
SELECT x, (SELECT count(*) FROM (SELECT max(b.y) FROM b WHERE b.x = a.x) s), y IN (SELECT max(b.y) FROM b WHERE b.x = a.x) FROM a;
SELECT x, (SELECT greatest(max(b.y), 0) FROM b WHERE b.x = a.x), (SELECT concat(max(b.y), 'z') FROM b WHERE b.x = a.x), (SELECT a.y FROM b WHERE b.x = a.x HAVING max(b.y) IS NULL) FROM a;
SELECT x, (SELECT regr_count(b.x, b.y) FROM b WHERE b.x = a.x), (SELECT 1 FROM b WHERE b.x = a.x GROUP BY ()), ARRAY(SELECT max(b.y) FROM b WHERE b.x = a.x) FROM a;
SELECT * FROM a, LATERAL (SELECT b.y, count(*), grouping(b.y) FROM b WHERE b.x = a.x GROUP BY GROUPING SETS ((b.y), (), ())) s;
SELECT * FROM a, LATERAL (SELECT b.y, count(*), grouping(b.x, b.y) FROM b WHERE b.x = a.x GROUP BY CUBE (b.x, b.y)) s;
SELECT * FROM (VALUES (2), (3)) v(x), LATERAL (SELECT count(*) FROM (VALUES (2)) w(y) WHERE y = x GROUP BY GROUPING SETS ((), ())) s;
-- Join conditions.
SELECT count(*) FROM a LEFT JOIN b ON 2 IN (SELECT x FROM a) JOIN a c ON a.x < c.x;
SELECT (SELECT count(*) FROM a LEFT JOIN b ON b.x IN (SELECT o.x FROM a) WHERE b.x IN (SELECT x FROM a)) FROM a o;
SELECT count(*) FROM a JOIN b ON a.x IN (SELECT 2) LEFT JOIN b c ON b.y IN (SELECT 4) WHERE b.y > 1;
SELECT * FROM a LEFT JOIN b ON b.x = a.x AND b.y = (SELECT max(y) FROM b c WHERE c.x = a.x);
SELECT * FROM a RIGHT JOIN b ON b.x = a.x AND NOT EXISTS (SELECT FROM b c WHERE c.x = a.x AND c.y > b.y);
SELECT * FROM a FULL JOIN b ON b.x = a.x AND b.y IN (SELECT y FROM a);
SELECT * FROM a FULL JOIN b ON b.x = a.x AND EXISTS (SELECT FROM b c WHERE c.x = a.x AND c.y > b.y); -- refused
-- LIMIT and OFFSET.
SELECT * FROM a, LATERAL (SELECT b.y FROM b ORDER BY b.y LIMIT a.x OFFSET a.y) s;
SELECT * FROM a, LATERAL (SELECT b.y FROM b WHERE b.x = a.x ORDER BY b.y LIMIT (SELECT f FROM flags)) s;
SELECT * FROM a, LATERAL (SELECT b.y FROM b LIMIT a.x - 2) s;
SELECT g FROM generate_series(1, 2) g LIMIT (SELECT 9000000000000000000);
SELECT x FROM a OFFSET (SELECT 9000000000000000000);
SELECT x FROM a LIMIT (SELECT -f FROM flags);
SELECT x FROM a OFFSET (SELECT -f FROM flags);
SELECT x FROM a LIMIT (SELECT f FROM flags WHERE f > 1);
-- The order of a sorted subquery inside a correlated one.
SELECT x, (SELECT array_agg(y) FROM (SELECT b.y FROM b WHERE b.x = a.x ORDER BY -b.y) s) FROM a;
SELECT x, (SELECT y FROM (SELECT b.y FROM b WHERE b.x = a.x ORDER BY -b.y) s WHERE y > 0 LIMIT 1) FROM a;
SELECT x, ARRAY(SELECT y + 1 FROM (SELECT b.y FROM b WHERE b.x = a.x ORDER BY -b.y LIMIT 2) s) FROM a;
-- Unused lateral columns.
SELECT x FROM a, LATERAL (SELECT y + 1 AS v) l, LATERAL (SELECT v * 2 AS w) m;
SELECT s.x FROM (SELECT x, y + 1 AS v FROM a) s LEFT JOIN LATERAL (SELECT v + 1, f FROM flags) l ON true;
-- Aggregates of an outer query.
SELECT x FROM a GROUP BY x HAVING EXISTS (SELECT FROM b WHERE b.y = max(a.y));
SELECT (SELECT max(a.y)), (SELECT sum(b.y + min(a.x)) FROM b) FROM a;
SELECT x, (SELECT count(*) FROM (SELECT FROM b LIMIT count(a.y)) s), (SELECT grouping(a.x)) FROM a GROUP BY ROLLUP (x);
SELECT x, (SELECT max(a.y)) FROM a;
SELECT x FROM a WHERE EXISTS (SELECT FROM b WHERE b.y = max(a.y));
SELECT x FROM a GROUP BY x HAVING EXISTS (SELECT FROM b WHERE b.y = max(a.y + b.y));
SELECT * FROM a, LATERAL (SELECT max(a.y)) s;
SELECT max((SELECT min(a.y))) FROM a;
SELECT (SELECT max(min(a.y))) FROM a;
-- Recursive queries.
WITH RECURSIVE c(n) AS (WITH seed AS (SELECT 1 AS n) SELECT n FROM seed UNION ALL SELECT n + 1 FROM c WHERE n < 3) TABLE c;
WITH RECURSIVE c(n) AS (WITH step AS (SELECT f FROM flags) SELECT f FROM step UNION SELECT n + f FROM c, step WHERE n < 3) TABLE c;
WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT max(n) + 1 FROM c HAVING max(n) < 3) TABLE c;
WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT (SELECT min(x) FROM a WHERE x > n) FROM c WHERE n IS NOT NULL) TABLE c;
WITH RECURSIVE c(n) AS (SELECT 1 UNION SELECT x FROM a LEFT JOIN c ON n = x) TABLE c;
WITH RECURSIVE c(n) AS (SELECT 1 UNION SELECT y FROM c LEFT JOIN a ON n = x) TABLE c;
WITH RECURSIVE c(n) AS (SELECT 1 UNION SELECT y FROM a WHERE x IN (TABLE c)) TABLE c;
WITH RECURSIVE c(n) AS (SELECT 1 UNION (SELECT x FROM a EXCEPT TABLE c)) TABLE c;
-- Two comparisons with one outer column, beside a second outer column.
SELECT *, x IN (SELECT x FROM (SELECT b.y x, a.x y FROM b WHERE b.y = a.y AND b.x IS NOT DISTINCT FROM a.y) s) FROM a;
SELECT * FROM a WHERE EXISTS (SELECT FROM (SELECT y, y FROM b WHERE x = a.x UNION SELECT x, a.x FROM b WHERE x = a.y AND y = a.y) s WHERE a.x <> a.y);
SELECT *, (SELECT max(n) FROM (SELECT x, count(*) n FROM b WHERE x IS NOT DISTINCT FROM a.x AND y = a.x GROUP BY ROLLUP (x, y)) s WHERE n = a.y) FROM a;
SELECT * FROM a, LATERAL (SELECT max(x) FROM (SELECT * FROM b WHERE x IS NOT DISTINCT FROM a.y UNION ALL SELECT * FROM b WHERE x < a.x) s WHERE y = a.y) s;
-- Windows and averages at the limits of bigint.
CREATE TABLE extremes (g int, x bigint);
INSERT INTO extremes VALUES (1, 9223372036854775807), (1, 9223372036854775804), (2, 9223372036854775805), (3, -9223372036854775807), (4, NULL), (5, -1), (5, 0), (6, 1), (6, 0), (7, -1), (7, -2), (8, -1);
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 2 PRECEDING AND 4 FOLLOWING), min(x) OVER (ORDER BY x DESC RANGE BETWEEN 1 FOLLOWING AND 5 FOLLOWING) FROM extremes;
SELECT g, count(*) OVER (ORDER BY g RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING) FROM extremes;
SELECT g, avg(x) FROM extremes GROUP BY g ORDER BY avg(x);
SELECT g FROM extremes GROUP BY g ORDER BY avg(x) * 2 DESC LIMIT 6;
SELECT g, avg(x) OVER (PARTITION BY g), avg(x) FILTER (WHERE x > 0) OVER (ORDER BY g) FROM extremes ORDER BY 2, 1;
SELECT lag(NULL) OVER () FROM a;
SELECT first_value('a') OVER () FROM a;
SELECT lag(NULL, 1, 5) OVER () FROM a;
-- The moments of integers are exact.
SELECT var_pop(x::float8)::text FROM (VALUES (100000003), (100000004), (100000006), (100000007)) v (x);
SELECT covar_pop(x, y)::text, covar_samp(x, y)::text FROM (VALUES (10, NULL), (10, 11), (20, 22), (25, NULL), (30, 35)) v (x, y);
-- The last digit of this covariance depends on the order of the additions.
SELECT covar_pop(x, y)::text, covar_samp(x, y)::text FROM (VALUES (10, 10), (10, 11), (20, 22), (25, NULL), (30, 35), (2, 6)) v (x, y);
-- An unused column of a nested lateral subquery reads an outer column through its left input.
CREATE TABLE outer_rows (x int PRIMARY KEY, v int);
INSERT INTO outer_rows VALUES (1, 0), (2, 0);
SELECT (SELECT count(*) FROM (SELECT a.x AS y FROM outer_rows) b, LATERAL (SELECT y AS z) c) FROM outer_rows a;
SELECT x, (SELECT sum(c.w) FROM (SELECT a.x + 1 AS y FROM outer_rows) b LEFT JOIN LATERAL (SELECT y + 1 AS z, x AS w FROM outer_rows) c ON true) FROM outer_rows a;
UPDATE outer_rows a SET v = (SELECT count(*) FROM (SELECT a.x AS y FROM outer_rows) b LEFT JOIN LATERAL (SELECT y AS z) c ON true) WHERE x = 1 RETURNING v;
SELECT (SELECT count(*) FROM (SELECT a.x AS y FROM outer_rows) b, LATERAL (SELECT (SELECT sum(y + x) FROM outer_rows) FROM (SELECT y) d) c) FROM outer_rows a;
