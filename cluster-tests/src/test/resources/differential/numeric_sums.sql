-- Sums of numerics of varying scale: carries among the words and limbs, and addends that exceed them.
CREATE TABLE addends (id int, kind int, x numeric);
INSERT INTO addends SELECT i, i % 8, CASE i % 8 WHEN 0 THEN round(i * 0.37 - 60, i % 5) WHEN 1 THEN 999999999999999999.5 - i WHEN 2 THEN i - 999999999999999999 WHEN 3 THEN (i - 200) / 7e9 WHEN 4 THEN ('0.' || repeat('9', 20 + i % 70))::numeric WHEN 5 THEN (i - 205) * 1e30 WHEN 6 THEN ('-0.' || repeat('0', 19 + i % 75) || '1')::numeric END FROM generate_series(1, 400) i;
SELECT kind, sum(x), avg(x), sum(-x) FILTER (WHERE id > 390) FROM addends GROUP BY ROLLUP (kind);
SELECT id / 3, sum(x), avg(x) FROM addends GROUP BY 1;
SELECT kind, sum(x), sum(x ORDER BY id) FROM addends, generate_series(1, 30) GROUP BY 1 HAVING sum(x) > 0 ORDER BY 2;
SELECT sum(x), avg(x), sum(NULL::numeric), sum(1.50::numeric) FROM addends;
SELECT sum(x), avg(x), sum(x) IS NULL, sum(x) = 0 FROM addends WHERE id < 0;
SELECT id, sum(x) OVER (ORDER BY id), sum(x) OVER (PARTITION BY kind ORDER BY id), sum(x) OVER (PARTITION BY kind), sum(x) OVER () FROM addends;
SELECT id, sum(x) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 PRECEDING), avg(x) OVER (ORDER BY id ROWS BETWEEN 40 PRECEDING AND 3 FOLLOWING EXCLUDE CURRENT ROW) FROM addends;
SELECT sum(x) OVER (ROWS UNBOUNDED PRECEDING) FROM unnest('{NULL,1.5,1e30,-1e30,NULL,1e-30,-1e-30,2}'::numeric[]) x;
SELECT id, (SELECT sum(x) FROM addends b WHERE b.kind = a.id) FROM addends a WHERE id < 10;
SELECT sum(total), count(DISTINCT total) FROM (SELECT sum(x) AS total FROM addends GROUP BY id % 24) s;
