-- Queries with one column. A line without SELECT is an expression over the table typed.
-- A line with :value or :type is repeated for each column of that table.
:value
:value:::type
NULL:::type
:value::text:::type
coalesce(:value)
coalesce(:value, :value)
coalesce(:value, NULL)
coalesce(NULL, :value)
coalesce(:value, NULL:::type)
coalesce(NULL:::type, NULL:::type)
coalesce(coalesce(:value, NULL), :value)
nullif(:value, :value)
nullif(:value, NULL)
nullif(NULL, :value)
greatest(:value, :value)
least(:value, NULL)
CASE WHEN i = 1 THEN :value END
CASE WHEN i = 1 THEN :value ELSE :value END
CASE WHEN i = 1 THEN NULL ELSE :value END
CASE WHEN i = 1 THEN :value ELSE NULL:::type END
CASE WHEN true THEN :value END
CASE WHEN 1 = 2 THEN NULL ELSE :value END
CASE WHEN NULL THEN NULL ELSE :value END
CASE WHEN i = NULL THEN NULL ELSE :value END
CASE WHEN i = 1 AND false THEN NULL ELSE :value END
CASE WHEN i = 1 OR 'a' IN ('a', 'b') THEN :value END
CASE WHEN i = 1 THEN :value WHEN length('a') = 1 THEN :value END
CASE i WHEN 1 THEN :value ELSE :value END
CASE 1 WHEN 1 THEN :value END
(SELECT :value FROM typed)
(SELECT coalesce(:value, NULL) FROM typed)
ARRAY(SELECT :value FROM typed)
ARRAY[:value]
ARRAY[:value, NULL]
ARRAY[coalesce(:value, NULL)]
ARRAY[]:::type[]
(ARRAY[:value])[1]
(ARRAY[:value])[1:1]
ARRAY[:value] || :value
unnest(ARRAY[:value])
min(:value)
any_value(:value)
array_agg(:value)
mode() WITHIN GROUP (ORDER BY :value)
first_value(:value) OVER ()
lag(:value, 0, :value) OVER ()
SELECT DISTINCT :value FROM typed
SELECT DISTINCT coalesce(:value, NULL) FROM typed ORDER BY 1 LIMIT 1
SELECT :value FROM typed GROUP BY ROLLUP (1)
SELECT coalesce(:value, NULL) FROM typed GROUP BY 1
SELECT :value FROM typed UNION SELECT :value FROM typed
SELECT :value FROM typed UNION ALL SELECT NULL
SELECT :value FROM typed UNION SELECT NULL
SELECT :value FROM typed INTERSECT SELECT :value FROM typed
SELECT :value FROM typed UNION ALL SELECT coalesce(:value, NULL) FROM typed
SELECT x FROM (SELECT coalesce(:value, NULL) AS x FROM typed) s
SELECT x FROM (SELECT coalesce(:value, NULL) AS x FROM typed LIMIT 1) s
SELECT x FROM (SELECT coalesce(:value, NULL) AS x FROM typed GROUP BY 1) s
SELECT x FROM typed, LATERAL (VALUES (:value), (:value)) s (x)
SELECT x FROM typed, LATERAL (VALUES (:value), (NULL)) s (x)
SELECT x FROM typed, unnest(ARRAY[:value]) x
SELECT :value FROM typed JOIN typed b USING (:value)
SELECT :value FROM typed FULL JOIN typed b USING (:value)
SELECT b.:value FROM typed LEFT JOIN typed b ON b.i = typed.i
WITH s AS (SELECT coalesce(:value, NULL) FROM typed) SELECT * FROM s
WITH s AS MATERIALIZED (SELECT :value FROM typed) SELECT * FROM s
WITH RECURSIVE s (x) AS (SELECT v FROM typed UNION ALL SELECT x FROM s WHERE false) SELECT * FROM s
1.50
-n
+n
n + n
n * 2
n / 2
n % 2
abs(n)
round(n, 1)
sum(n)
avg(n)
sum(i::bigint)
i::numeric
n::numeric
(n + 0)::numeric(13,2)
1.50::numeric(3,2)
-1.5::numeric(3,2)
coalesce(n, 0)
coalesce(n, 0.00)
coalesce(n, 0::numeric(10,2))
coalesce(n, 0::numeric(10,2), 1)
coalesce(0::numeric(4,1), n)
coalesce(n, NULL::numeric)
coalesce(n, NULL::int)
coalesce(n, n::numeric(12,2))
coalesce(n, i)
coalesce(1.5::numeric(4,1), 2)
greatest(1.5::numeric(4,1), 2::numeric(4,1))
CASE WHEN true THEN n ELSE 0 END
CASE WHEN false THEN n ELSE 0.00 END
CASE WHEN i = 1 THEN n ELSE 0.00 END
nullif(n, 0)
nullif(n, 1.234)
nullif(i, n)
nullif(i, 2::bigint)
nullif(n, 1::float8)
nullif(1.5::numeric(4,1), 2)
extract(epoch FROM ts)
coalesce(v, 'x')
coalesce(v, NULL::varchar)
coalesce(v, NULL::text)
coalesce(v, c)
CASE WHEN true THEN v ELSE 'x' END
nullif(v, 'x')
nullif(v::text, c)
nullif(c, v)
nullif(c, 'x')
nullif(c, v::text)
v::varchar
v || v
upper(c)
v COLLATE "C"
c COLLATE "C"
'x'
ts + iv
ts::timestamp
ts::timestamptz
ts AT TIME ZONE 'UTC'
date_trunc('day', ts)
coalesce(ts, tz)
nullif(ts, tz)
nullif(tz, ts)
nullif(ts::date, ts)
nullif(t, iv)
-iv
timestamp(1) '2020-01-01'
SELECT current_timestamp(2) LIMIT 0
SELECT localtimestamp(2) LIMIT 0
SELECT localtime(2) LIMIT 0
SELECT now() LIMIT 0
SELECT * FROM (VALUES (1.5), (2.5)) s
SELECT * FROM (VALUES (1.5::numeric(4,1)), (2::numeric(4,1))) s
SELECT * FROM generate_series(1.0, 2.0)
min(:value):::type
sum(n)::numeric(38,2)
nullif(random()::numeric(3,0) * 0, 1)
nullif((random() / 9)::numeric(3,0), 1)
INSERT INTO typed (n) VALUES (1) RETURNING :value
UPDATE typed SET n = n + 1 RETURNING :value
UPDATE typed SET n = n + 1 RETURNING new.:value
UPDATE typed SET n = n + 1 RETURNING old.:value
DELETE FROM typed RETURNING n + 1
