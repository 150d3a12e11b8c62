-- Each type through storage, comparison, sorting, grouping, joins and casts.
-- include: fixtures/types
SELECT * FROM samples;
COPY samples TO STDOUT;
COPY (SELECT * FROM samples ORDER BY id) TO STDOUT WITH (FORMAT csv, HEADER);

SELECT id, b::text, b = true, b < true, b IS DISTINCT FROM true FROM samples ORDER BY b DESC, id;
SELECT id FROM samples WHERE b = true;
SELECT id FROM samples WHERE b > true ORDER BY b, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY b) FROM samples GROUP BY b;
SELECT p.id, q.id FROM samples p JOIN source q USING (b);
SELECT count(DISTINCT b), array_agg(id ORDER BY b NULLS FIRST, id) FROM samples;

SELECT id, i2::text, i2 = 1, i2 < 1, i2 IS DISTINCT FROM 1 FROM samples ORDER BY i2 DESC, id;
SELECT id FROM samples WHERE i2 = 1;
SELECT id FROM samples WHERE i2 > 1 ORDER BY i2, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY i2) FROM samples GROUP BY i2;
SELECT p.id, q.id FROM samples p JOIN source q USING (i2);
SELECT count(DISTINCT i2), array_agg(id ORDER BY i2 NULLS FIRST, id), min(i2) FILTER (WHERE id <> 4), max(i2) FILTER (WHERE id <> 4) FROM samples;

SELECT id, i4::text, i4 = 7.0, i4 < 7.0, i4 IS DISTINCT FROM 7.0 FROM samples ORDER BY i4 DESC, id;
SELECT id FROM samples WHERE i4 = 7.0;
SELECT id FROM samples WHERE i4 > 7.0 ORDER BY i4, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY i4) FROM samples GROUP BY i4;
SELECT p.id, q.id FROM samples p JOIN source q USING (i4);
SELECT count(DISTINCT i4), array_agg(id ORDER BY i4 NULLS FIRST, id), min(i4) FILTER (WHERE id <> 4), max(i4) FILTER (WHERE id <> 4) FROM samples;

SELECT id, i8::text, i8 = 10, i8 < 10, i8 IS DISTINCT FROM 10 FROM samples ORDER BY i8 DESC, id;
SELECT id FROM samples WHERE i8 = 10;
SELECT id FROM samples WHERE i8 > 10 ORDER BY i8, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY i8) FROM samples GROUP BY i8;
SELECT p.id, q.id FROM samples p JOIN source q USING (i8);
SELECT count(DISTINCT i8), array_agg(id ORDER BY i8 NULLS FIRST, id), min(i8) FILTER (WHERE id <> 4), max(i8) FILTER (WHERE id <> 4) FROM samples;

SELECT id, f4::text, f4 = 'NaN', f4 < 'NaN', f4 IS DISTINCT FROM 'NaN' FROM samples ORDER BY f4 DESC, id;
SELECT id FROM samples WHERE f4 = 'NaN';
SELECT id FROM samples WHERE f4 > 'NaN' ORDER BY f4, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY f4) FROM samples GROUP BY f4;
SELECT p.id, q.id FROM samples p JOIN source q USING (f4);
SELECT count(DISTINCT f4), array_agg(id ORDER BY f4 NULLS FIRST, id), min(f4) FILTER (WHERE id <> 4), max(f4) FILTER (WHERE id <> 4) FROM samples;

SELECT id, f8::text, f8 = 0, f8 < 0, f8 IS DISTINCT FROM 0 FROM samples ORDER BY f8 DESC, id;
SELECT id FROM samples WHERE f8 = 0;
SELECT id FROM samples WHERE f8 > 0 ORDER BY f8, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY f8) FROM samples GROUP BY f8;
SELECT p.id, q.id FROM samples p JOIN source q USING (f8);
SELECT count(DISTINCT f8), array_agg(id ORDER BY f8 NULLS FIRST, id), min(f8) FILTER (WHERE id <> 4), max(f8) FILTER (WHERE id <> 4) FROM samples;

SELECT id, n::text, n = 1.500, n < 1.500, n IS DISTINCT FROM 1.500 FROM samples ORDER BY n DESC, id;
SELECT id FROM samples WHERE n = 1.500;
SELECT id FROM samples WHERE n > 1.500 ORDER BY n, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY n) FROM samples GROUP BY n;
SELECT p.id, q.id FROM samples p JOIN source q USING (n);
SELECT count(DISTINCT n), array_agg(id ORDER BY n NULLS FIRST, id), min(n) FILTER (WHERE id <> 4), max(n) FILTER (WHERE id <> 4) FROM samples;

SELECT id, d2::text, d2 = 12.341, d2 < 12.341, d2 IS DISTINCT FROM 12.341 FROM samples ORDER BY d2 DESC, id;
SELECT id FROM samples WHERE d2 = 12.341;
SELECT id FROM samples WHERE d2 > 12.341 ORDER BY d2, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY d2) FROM samples GROUP BY d2;
SELECT p.id, q.id FROM samples p JOIN source q USING (d2);
SELECT count(DISTINCT d2), array_agg(id ORDER BY d2 NULLS FIRST, id), min(d2) FILTER (WHERE id <> 4), max(d2) FILTER (WHERE id <> 4) FROM samples;

SELECT id, d30::text, d30 = 1.5, d30 < 1.5, d30 IS DISTINCT FROM 1.5 FROM samples ORDER BY d30 DESC, id;
SELECT id FROM samples WHERE d30 = 1.5;
SELECT id FROM samples WHERE d30 > 1.5 ORDER BY d30, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY d30) FROM samples GROUP BY d30;
SELECT p.id, q.id FROM samples p JOIN source q USING (d30);
SELECT count(DISTINCT d30), array_agg(id ORDER BY d30 NULLS FIRST, id), min(d30) FILTER (WHERE id <> 4), max(d30) FILTER (WHERE id <> 4) FROM samples;

SELECT id, t::text, t = 'abc', t < 'abc', t IS DISTINCT FROM 'abc' FROM samples ORDER BY t DESC, id;
SELECT id FROM samples WHERE t = 'abc';
SELECT id FROM samples WHERE t > 'abc' ORDER BY t, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY t) FROM samples GROUP BY t;
SELECT p.id, q.id FROM samples p JOIN source q USING (t);
SELECT count(DISTINCT t), array_agg(id ORDER BY t NULLS FIRST, id), min(t) FILTER (WHERE id <> 4), max(t) FILTER (WHERE id <> 4) FROM samples;

SELECT id, v::text, v = 'ab', v < 'ab', v IS DISTINCT FROM 'ab' FROM samples ORDER BY v DESC, id;
SELECT id FROM samples WHERE v = 'ab';
SELECT id FROM samples WHERE v > 'ab' ORDER BY v, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY v) FROM samples GROUP BY v;
SELECT p.id, q.id FROM samples p JOIN source q USING (v);
SELECT count(DISTINCT v), array_agg(id ORDER BY v NULLS FIRST, id), min(v) FILTER (WHERE id <> 4), max(v) FILTER (WHERE id <> 4) FROM samples;

SELECT id, c::text, c = 'ab ', c < 'ab ', c IS DISTINCT FROM 'ab ' FROM samples ORDER BY c DESC, id;
SELECT id FROM samples WHERE c = 'ab ';
SELECT id FROM samples WHERE c > 'ab ' ORDER BY c, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY c) FROM samples GROUP BY c;
SELECT p.id, q.id FROM samples p JOIN source q USING (c);
SELECT count(DISTINCT c), array_agg(id ORDER BY c NULLS FIRST, id), min(c) FILTER (WHERE id <> 4), max(c) FILTER (WHERE id <> 4) FROM samples;

SELECT id, d::text, d = '2024-02-29', d < '2024-02-29', d IS DISTINCT FROM '2024-02-29' FROM samples ORDER BY d DESC, id;
SELECT id FROM samples WHERE d = '2024-02-29';
SELECT id FROM samples WHERE d > '2024-02-29' ORDER BY d, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY d) FROM samples GROUP BY d;
SELECT p.id, q.id FROM samples p JOIN source q USING (d);
SELECT count(DISTINCT d), array_agg(id ORDER BY d NULLS FIRST, id), min(d) FILTER (WHERE id <> 4), max(d) FILTER (WHERE id <> 4) FROM samples;

SELECT id, tm::text, tm = '10:30:15.5', tm < '10:30:15.5', tm IS DISTINCT FROM '10:30:15.5' FROM samples ORDER BY tm DESC, id;
SELECT id FROM samples WHERE tm = '10:30:15.5';
SELECT id FROM samples WHERE tm > '10:30:15.5' ORDER BY tm, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY tm) FROM samples GROUP BY tm;
SELECT p.id, q.id FROM samples p JOIN source q USING (tm);
SELECT count(DISTINCT tm), array_agg(id ORDER BY tm NULLS FIRST, id), min(tm) FILTER (WHERE id <> 4), max(tm) FILTER (WHERE id <> 4) FROM samples;

SELECT id, ts::text, ts = date '2021-01-03', ts < date '2021-01-03', ts IS DISTINCT FROM date '2021-01-03' FROM samples ORDER BY ts DESC, id;
SELECT id FROM samples WHERE ts = date '2021-01-03';
SELECT id FROM samples WHERE ts > date '2021-01-03' ORDER BY ts, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY ts) FROM samples GROUP BY ts;
SELECT p.id, q.id FROM samples p JOIN source q USING (ts);
SELECT count(DISTINCT ts), array_agg(id ORDER BY ts NULLS FIRST, id), min(ts) FILTER (WHERE id <> 4), max(ts) FILTER (WHERE id <> 4) FROM samples;

SELECT id, tz::text, tz = '2024-03-10 02:30-05', tz < '2024-03-10 02:30-05', tz IS DISTINCT FROM '2024-03-10 02:30-05' FROM samples ORDER BY tz DESC, id;
SELECT id FROM samples WHERE tz = '2024-03-10 02:30-05';
SELECT id FROM samples WHERE tz > '2024-03-10 02:30-05' ORDER BY tz, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY tz) FROM samples GROUP BY tz;
SELECT p.id, q.id FROM samples p JOIN source q USING (tz);
SELECT count(DISTINCT tz), array_agg(id ORDER BY tz NULLS FIRST, id), min(tz) FILTER (WHERE id <> 4), max(tz) FILTER (WHERE id <> 4) FROM samples;

SELECT id, iv::text, iv = '30 days', iv < '30 days', iv IS DISTINCT FROM '30 days' FROM samples ORDER BY iv DESC, id;
SELECT id FROM samples WHERE iv = '30 days';
SELECT id FROM samples WHERE iv > '30 days' ORDER BY iv, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY iv) FROM samples GROUP BY iv;
SELECT p.id, q.id FROM samples p JOIN source q USING (iv);
SELECT count(DISTINCT iv), array_agg(id ORDER BY iv NULLS FIRST, id), min(iv) FILTER (WHERE id <> 4), max(iv) FILTER (WHERE id <> 4) FROM samples;

SELECT id, u::text, u = '80000000-0000-0000-0000-000000000001', u < '80000000-0000-0000-0000-000000000001', u IS DISTINCT FROM '80000000-0000-0000-0000-000000000001' FROM samples ORDER BY u DESC, id;
SELECT id FROM samples WHERE u = '80000000-0000-0000-0000-000000000001';
SELECT id FROM samples WHERE u > '80000000-0000-0000-0000-000000000001' ORDER BY u, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY u) FROM samples GROUP BY u;
SELECT p.id, q.id FROM samples p JOIN source q USING (u);
SELECT count(DISTINCT u), array_agg(id ORDER BY u NULLS FIRST, id) FROM samples;

SELECT id, y::text, y = 'AB', y < 'AB', y IS DISTINCT FROM 'AB' FROM samples ORDER BY y DESC, id;
SELECT id FROM samples WHERE y = 'AB';
SELECT id FROM samples WHERE y > 'AB' ORDER BY y, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY y) FROM samples GROUP BY y;
SELECT p.id, q.id FROM samples p JOIN source q USING (y);
SELECT count(DISTINCT y), array_agg(id ORDER BY y NULLS FIRST, id), min(y) FILTER (WHERE id <> 4), max(y) FILTER (WHERE id <> 4) FROM samples;

SELECT id, ia::text, ia = '{1,2,3}', ia < '{1,2,3}', ia IS DISTINCT FROM '{1,2,3}' FROM samples ORDER BY ia DESC, id;
SELECT id FROM samples WHERE ia = '{1,2,3}';
SELECT id FROM samples WHERE ia > '{1,2,3}' ORDER BY ia, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY ia) FROM samples GROUP BY ia;
SELECT p.id, q.id FROM samples p JOIN source q USING (ia);
SELECT count(DISTINCT ia), array_agg(id ORDER BY ia NULLS FIRST, id), min(ia) FILTER (WHERE id <> 4), max(ia) FILTER (WHERE id <> 4) FROM samples;

SELECT id, ta::text, ta = '{a}', ta < '{a}', ta IS DISTINCT FROM '{a}' FROM samples ORDER BY ta DESC, id;
SELECT id FROM samples WHERE ta = '{a}';
SELECT id FROM samples WHERE ta > '{a}' ORDER BY ta, id LIMIT 2;
SELECT min(id), count(*), rank() OVER (ORDER BY ta) FROM samples GROUP BY ta;
SELECT p.id, q.id FROM samples p JOIN source q USING (ta);
SELECT count(DISTINCT ta), array_agg(id ORDER BY ta NULLS FIRST, id), min(ta) FILTER (WHERE id <> 4), max(ta) FILTER (WHERE id <> 4) FROM samples;

SELECT min(id), count(*) FROM samples GROUP BY jb;
SELECT p.id, q.id FROM samples p JOIN source q USING (jb);
SELECT id FROM samples WHERE jb = '{"a":[1,2.500],"b":1}';
SELECT id FROM samples ORDER BY jb; -- refused
SELECT id FROM samples ORDER BY j;

-- Casts, of ordinary and of extreme values
SELECT i2::int8, i2::numeric(7,1), i2::float4 FROM samples WHERE id IN (1, 4, 6);
SELECT id, i2::int8 FROM samples;
SELECT id, i2::numeric(7,1) FROM samples;
SELECT id, i2::float4 FROM samples;
SELECT i4::int2, i4::boolean, i4::numeric, i4::float4 FROM samples WHERE id IN (1, 4, 6);
SELECT id, i4::int2 FROM samples;
SELECT id, i4::boolean FROM samples;
SELECT id, i4::numeric FROM samples;
SELECT id, i4::float4 FROM samples;
SELECT i8::int4, i8::numeric(20,0), i8::float8, i8::float4 FROM samples WHERE id IN (1, 4, 6);
SELECT id, i8::int4 FROM samples;
SELECT id, i8::numeric(20,0) FROM samples;
SELECT id, i8::float8 FROM samples;
SELECT id, i8::float4 FROM samples;
SELECT f4::int4, f4::float8 FROM samples WHERE id IN (1, 4, 6);
SELECT id, f4::int4 FROM samples;
SELECT id, f4::float8 FROM samples;
SELECT f8::int8, f8::float4 FROM samples WHERE id IN (1, 4, 6);
SELECT id, f8::int8 FROM samples;
SELECT id, f8::float4 FROM samples;
SELECT n::int2, n::int8, n::float8, n::numeric(5,1) FROM samples WHERE id IN (1, 4, 6);
SELECT id, n::int2 FROM samples;
SELECT id, n::int8 FROM samples;
SELECT id, n::float8 FROM samples;
SELECT id, n::numeric(5,1) FROM samples;
SELECT d2::int2, d2::int4, d2::float4, d2::numeric(9,1), d2::numeric FROM samples WHERE id IN (1, 4, 6);
SELECT id, d2::int2 FROM samples;
SELECT id, d2::int4 FROM samples;
SELECT id, d2::float4 FROM samples;
SELECT id, d2::numeric(9,1) FROM samples;
SELECT id, d2::numeric FROM samples;
SELECT d30::int8, d30::float8, d30::numeric(25,0) FROM samples WHERE id IN (1, 4, 6);
SELECT id, d30::int8 FROM samples;
SELECT id, d30::float8 FROM samples;
SELECT id, d30::numeric(25,0) FROM samples;
SELECT b::int4 FROM samples WHERE id IN (1, 4, 6);
SELECT id, b::int4 FROM samples;
SELECT t::varchar(2), t::char(5), t::bytea FROM samples WHERE id IN (1, 4, 6);
SELECT id, t::varchar(2) FROM samples;
SELECT id, t::char(5) FROM samples;
SELECT id, t::bytea FROM samples;
SELECT id, t::int4 FROM samples;
SELECT c::text, c::varchar(1) FROM samples WHERE id IN (1, 4, 6);
SELECT id, c::text FROM samples;
SELECT id, c::varchar(1) FROM samples;
SELECT d::timestamp, d::timestamptz FROM samples WHERE id IN (1, 4, 6);
SELECT id, d::timestamp FROM samples;
SELECT id, d::timestamptz FROM samples;
SELECT ts::date, ts::time, ts::timestamptz, ts::timestamp(0) FROM samples WHERE id IN (1, 4, 6);
SELECT id, ts::date FROM samples;
SELECT id, ts::time FROM samples;
SELECT id, ts::timestamptz FROM samples;
SELECT id, ts::timestamp(0) FROM samples;
SELECT tz::date, tz::time, tz::timestamp FROM samples WHERE id IN (1, 4, 6);
SELECT id, tz::date FROM samples;
SELECT id, tz::time FROM samples;
SELECT id, tz::timestamp FROM samples;
SELECT tm::interval, tm::time(0) FROM samples WHERE id IN (1, 4, 6);
SELECT id, tm::interval FROM samples;
SELECT id, tm::time(0) FROM samples;
SELECT iv::time FROM samples WHERE id IN (1, 4, 6);
SELECT id, iv::time FROM samples;
SELECT j::jsonb FROM samples WHERE id IN (1, 4, 6);
SELECT id, j::jsonb FROM samples;
SELECT jb::json FROM samples WHERE id IN (1, 4, 6);
SELECT id, jb::json FROM samples;
SELECT ia::text[], ia::int8[], ia::numeric[] FROM samples WHERE id IN (1, 4, 6);
SELECT id, ia::text[] FROM samples;
SELECT id, ia::int8[] FROM samples;
SELECT id, ia::numeric[] FROM samples;
