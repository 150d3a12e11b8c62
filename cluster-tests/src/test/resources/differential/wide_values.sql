-- DuckDB's chunks of these rows are read, and the results of their functions written, in several parts.
CREATE TABLE t AS SELECT i, CASE WHEN i % 7 <> 0 THEN repeat(md5(i::text), i % 200) END AS s FROM generate_series(1, 2500) i;
SELECT i, s, nullif(i % 3, 0)::int2, i::int8, i % 2 = 0, i::real, i::float8, (i % 99)::numeric(4,1), i::numeric(9,2), i::numeric(30,2), nullif(i % 5, 0) / 7.0, md5(i::text)::uuid, i * interval '1 day', date '2024-01-01' + i FROM t;
SELECT i, CASE WHEN i % 5 <> 0 THEN ARRAY[s, NULL, i::text] END, ARRAY[i / 7.0, NULL] FROM t ORDER BY md5(i::text);
SELECT i, md5(quote_literal(s)), md5(initcap(s)), to_number(left(s, 9) || i, '999'), jsonb_typeof(to_jsonb(s)) FROM t;
SELECT i, md5(regexp_split_to_array(s, 'a.')::text), cardinality(regexp_split_to_array(s, 'b.')), (regexp_match(s, '(a.)|(b.)'))[2] FROM t;
SELECT i, (jsonb_build_object('n', nullif(i % 9, 0), 's', s) ->> 'n')::numeric, (jsonb_build_object('n', nullif(i % 9, 0), 's', s) ->> 'n')::interval, (jsonb_build_object('n', i, 's', s) -> 'n')::real FROM t;
-- Series of several blocks.
SELECT * FROM generate_series(timestamp '2024-01-31', '2124-01-01', '1 month') WITH ORDINALITY;
SELECT array_agg(g) FROM generate_series(300, 1, -0.5) g;
SELECT i, count(*), max(g), sum(n) FROM (VALUES (0), (256), (257), (NULL), (600)) v(i) LEFT JOIN LATERAL generate_series(1.0, i) WITH ORDINALITY s(g, n) ON TRUE GROUP BY i;
SELECT i, ARRAY(SELECT generate_series(1.0, i * 200)) FROM generate_series(0, 3) i;
