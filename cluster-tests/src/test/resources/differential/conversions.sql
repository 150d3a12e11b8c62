-- Input formats, formatting patterns and casts.
SELECT to_timestamp('2024-03-15 10:07:00', 'yyyy-MM-dd HH:mm:ss');
SELECT to_timestamp('2024-11-25 13:45:00', 'YYYY-MM-DD"T"HH24:MI:SS'), to_timestamp('2024-11-25T13:45:00', 'YYYY-MM-DD"T"HH24:MI:SS');
SELECT to_timestamp('2024-03-15 10:07:00.123956', 'YYYY-MM-DD HH24:MI:SS.FF' || g) FROM generate_series(1, 6) g;
SELECT to_date('20241', 'YYYYMMDD');
SELECT to_date('2024-10-3', 'IYYY-MM-ID');
SELECT to_date('2024-10-3', 'IYYY-IW-ID'), to_date('2460000', 'J'), to_date('21 24 XI', 'CC YY RM'), to_date('2,024 45', 'Y,YYY DDD'), to_date('44 B.C.', 'YYYY B.C.')::text;
SELECT to_timestamp('2024-03-15 10:00 30', 'YYYY-MM-DD HH24:MI TZM'), to_timestamp('2024-03-15 10:00 -03 30', 'YYYY-MM-DD HH24:MI TZH TZM');
SELECT to_timestamp('2013-01-05 09:00 ' || zone, 'YYYY-MM-DD HH24:MI TZ') FROM unnest(ARRAY['UTC', 'PST', 'msk', '+05:30']) zone;
SELECT to_char(12, 'SG9999'), to_char(42, 'FM999.'), to_char(1234.567::real, '9999.999'), to_char(date '2024-03-05', 'DDSP');
SELECT to_char(-1234.5, 'L9G999D99PR'), to_char(1987, 'FMRN'), to_char(12.34, '99V99'), to_char(0.000123, '9.99EEEE'), to_char('NaN'::float8, '9999');
SELECT to_number('$1,234', '9,999'), to_number('$1,234.50', 'L9,999.99'), to_number('<12>', '99PR'), to_number('12-34', '99999'), to_number('mcmxc', 'RN');
SELECT to_char(interval '14 months', 'RM'), to_char(interval '-1.25 seconds', 'SS.MS');
SELECT date '2024.045', date '2024-045', date 'J2460000', timestamp 'J2460000.25', timestamp '2024.045 10:00', time '10:30.5', timestamptz '2024-01-01 10:00 EST+3';
SELECT time '10:00 am pm';
SELECT interval 'P0001-02-03T04:05:06', interval 'P00010203T040506.5', interval 'P1Y2M3W4DT5H6M7.5S', interval 'PT10:30', interval 'P1e2D';
SELECT interval 'p1d';
SELECT sqrt(4.000000000000002), sqrt(1.000000000000003), sqrt(2::numeric);
SELECT (SELECT * FROM (SELECT 1 AS named) s), (SELECT s.* FROM (VALUES (1)) s (other))::text;
SELECT pg_typeof(1), pg_typeof(ARRAY[now()]), 'varchar'::regtype;
SELECT E'\\102'::"char", E'\\000'::"char", 'xy'::"char", 65::"char", 'a'::"char"::int;
SELECT 'é'::"char"; -- refused
SELECT json_build_object(ARRAY[1], 2);
SELECT jsonb_object_agg('"k"'::json, 2);
SELECT '{"k":"a\u0000b"}'::json ->> 'k';
SELECT json_object_keys('{"a\u0000b":1}');
SELECT substring('wharf' FROM '%#"a_#"%' FOR '#'), substring('wharf' SIMILAR 'w#"%' ESCAPE '#'), substring('wharf' SIMILAR 'x%' ESCAPE '#'), '%' SIMILAR TO '[]%]', '.' SIMILAR TO '[]%]';
CREATE TABLE inputs (i2 int2, i4 int4, i8 int8, j jsonb, t timestamp);
INSERT INTO inputs VALUES (-2, 258, 2, 'null', 'infinity'), (1, -1, 1, '5', '2024-01-01 10:00');
SELECT (ARRAY[1, 2])[i8], (ARRAY[1, 2])[i8 - 0.4], (ARRAY[1, 2])[i8:], j::int, j::numeric, j::float8, j::int IS NULL, t::time FROM inputs;
SELECT i2::bytea, i4::bytea, i8::bytea, i2::bytea::int2, i2::bytea::int4, i4::bytea::int8, ''::bytea::int FROM inputs;
SELECT i8::bytea::int4 FROM inputs;
SELECT log(('1e-' || g)::numeric), ln(('3e-' || g)::numeric), power(('2e-' || g)::numeric, 0.01) FROM generate_series(80, 120, 10) g;
SELECT '1_0e1_0'::numeric, lcm((-9223372036854775808)::int8, 0), trim_scale((0.1 - 2e-16383) * (0.1 - 3e-16383));
SELECT interval '-9223372036854775808 microseconds'::text, interval '2 millenniums', interval '3:04 hours';
SELECT interval '5.5 seconds 3 milliseconds';
SELECT interval '2147483647 months 2147483647 days 9223372036854775807 us'; -- refused
SELECT interval '-1073741824 months -1073741824 days -4611686018427387904 us' * 2;
SELECT t - interval '7000 years' FROM inputs;
