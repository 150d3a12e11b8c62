-- The vectors of pg_index, the names of copied indexes, and upserts that change a key.
CREATE TABLE t (a int PRIMARY KEY, b text, c int, d date);
CREATE INDEX t_main ON t (c DESC, b, d NULLS FIRST);
CREATE VIEW main_index AS SELECT indkey, indoption FROM pg_index WHERE indexrelid = to_regclass('t_main');
SELECT indkey[0], indkey[2], indkey[3], indoption[0], indoption[-1], indkey[:1], indkey[1:], indkey::text, concat(indoption) FROM main_index;
SELECT array_lower(indkey, 1), array_upper(indkey, 1), array_length(indkey, 1), array_dims(indkey), array_position(indkey, 2), array_positions(indkey, 4), 4 = ANY (indkey) FROM main_index;
SELECT (indkey::int2[])[0], array_position(indkey::int[], 3), (indkey[0:1])[1], string_to_array(indkey::text, ' ') FROM main_index;
SELECT unnest(indkey), generate_subscripts(indkey, 1) FROM main_index;
SELECT generate_subscripts, indkey[generate_subscripts] FROM main_index, generate_subscripts(indkey, 1);
SELECT k, n FROM main_index, unnest(indkey) WITH ORDINALITY u (k, n);
COPY (SELECT indkey, indoption FROM pg_index WHERE indrelid = 't'::regclass ORDER BY indnatts) TO STDOUT;
CREATE TABLE saved AS SELECT indkey FROM main_index; -- refused
SELECT indkey::int2[] FROM main_index; -- refused
SELECT (CASE WHEN true THEN indkey::int2[] ELSE '{1}'::int2[] END)[1] FROM main_index; -- refused
SELECT (CASE WHEN true THEN indkey END)[1], (coalesce(indkey, indoption))[0] FROM main_index;
SELECT indkey[1] FROM (SELECT indkey FROM main_index UNION ALL SELECT indoption FROM main_index) u;
SELECT indkey::int2[]::text FROM main_index; -- refused
SELECT (indkey::int2[] || 7::int2)[1] FROM main_index; -- refused
SELECT (indkey::int2[])[:], (indkey::int2[])[:] || 7::int2 FROM main_index;
CREATE INDEX ON t (lower(b), (c + 1), (c - 1));
CREATE INDEX ON t ((c::text), (coalesce(c, 0)), ((c + 1)::bigint), (CASE WHEN c > 0 THEN 1 END));
CREATE INDEX named ON t (b) INCLUDE (c) WHERE c > 0;
CREATE INDEX ON t (b);
CREATE INDEX ON t (b DESC);
CREATE TABLE u (LIKE t INCLUDING INDEXES);
CREATE TABLE v (extra int, LIKE t INCLUDING ALL);
SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'public';
CREATE TABLE keyed (k int PRIMARY KEY);
INSERT INTO keyed SELECT generate_series(1, 2 + :bulk_rows);
INSERT INTO keyed VALUES (1), (2) ON CONFLICT (k) DO UPDATE SET k = -3;
INSERT INTO keyed SELECT k FROM keyed ON CONFLICT (k) DO UPDATE SET k = -3;
INSERT INTO keyed VALUES (-1), (-1) ON CONFLICT (k) DO UPDATE SET k = -3;
INSERT INTO keyed VALUES (1), (-3) ON CONFLICT (k) DO UPDATE SET k = -3;
INSERT INTO keyed VALUES (1) ON CONFLICT (k) DO UPDATE SET k = 2;
SELECT count(*), sum(k) FROM keyed;
