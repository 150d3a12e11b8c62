CREATE TABLE t (id int PRIMARY KEY, v numeric(6, 2), s varchar(3), tags text[], doc jsonb, at timestamptz);
INSERT INTO t (id, v) SELECT i, nullif(i % 3, 0) FROM generate_series(1, 6 + :bulk_rows) i;

SELECT * FROM jsonb_to_recordset('[{"id":1,"v":"a"},{"id":2,"x":1},{"id":null,"v":{"b":1}}]') s (id int, v text);
SELECT * FROM json_to_record('{"a":"x","a":"y","B":true,"c":"z","d":[1,"a",null],"e":"q"}') AS (a json, "B" bool, b text, c jsonb, d jsonb[], e char(3));
SELECT * FROM jsonb_to_record(NULL) s (id int);
SELECT * FROM jsonb_to_recordset(NULL) s (id int);
SELECT * FROM jsonb_to_recordset('{}') s (id int);
SELECT * FROM jsonb_to_recordset('[1]') s (id int);
SELECT * FROM jsonb_to_recordset('[{"id":1.5}]') s (id int);
SELECT * FROM jsonb_to_recordset('[]');
SELECT * FROM jsonb_to_recordset(?::jsonb) s (id int); -- parameters: '[{"id":3}]'
SELECT * FROM jsonb_populate_record(NULL::t, '{"id":1,"v":1.005,"s":"a","tags":["a b",null,1],"doc":{"k":[1]},"at":"2024-01-02T03:04:05Z"}');
SELECT * FROM json_populate_recordset(CAST(NULL AS public.t), '[{"tags":"{a,b}","doc":"x"},{"doc":null}]') WITH ORDINALITY r (k);
SELECT * FROM jsonb_populate_record(NULL::t, '{"s":"long"}');
SELECT * FROM jsonb_populate_record(NULL::t, '{"tags":1}');
INSERT INTO t SELECT * FROM jsonb_populate_recordset(NULL::t, '[{"id":1,"doc":[{"n":1},{"n":2}]},{"id":-1,"doc":[{"n":3}]}]') ON CONFLICT (id) DO UPDATE SET doc = excluded.doc;
SELECT id, n FROM t, jsonb_to_recordset(doc) r (n int) ORDER BY 2;
SELECT id, n FROM t LEFT JOIN LATERAL jsonb_to_record(doc -> 0) r (n int) ON true WHERE id < 3 ORDER BY 1;
SELECT * FROM jsonb_populate_record(ROW(1), '{}'); -- refused

INSERT INTO t (id, v) VALUES (2, 2), (3, NULL), (4, 9) ON CONFLICT (id) DO UPDATE SET v = excluded.v WHERE t.* IS DISTINCT FROM excluded.*;
INSERT INTO t (id, v) VALUES (2, 2), (3, NULL), (4, 8) ON CONFLICT (id) DO UPDATE SET v = excluded.v WHERE t <> excluded;
INSERT INTO t (id, v) VALUES (2, 2), (3, 1) ON CONFLICT (id) DO UPDATE SET v = excluded.v WHERE ROW(t.*) IS DISTINCT FROM ROW(excluded.*);
CREATE TABLE u AS SELECT * FROM t WHERE id < 5;
UPDATE u SET s = 'x' WHERE id = 2;
SELECT t.id, t = u, t <> u, t IS DISTINCT FROM u, (t.*) IS NOT DISTINCT FROM (u.*), ROW(t.*) = ROW(u.*), t IS NULL, u IS NOT NULL FROM t JOIN u USING (id) ORDER BY 1;
SELECT a.id, a = b, b IS NOT DISTINCT FROM b, a IS DISTINCT FROM b, b IS NULL FROM t a LEFT JOIN t b ON a.id = b.id AND b.id = 1 WHERE a.id < 3 ORDER BY 1;
SELECT x = ROW(1, NULL::int) FROM (SELECT 1 a, NULL::int b) x;
MERGE INTO t USING u ON t.id = u.id WHEN MATCHED AND t IS DISTINCT FROM u THEN UPDATE SET s = u.s;
SELECT t < t FROM t; -- refused

CREATE TABLE many AS SELECT generate_series(1, 4000) AS n;
SELECT count(*) FROM many TABLESAMPLE SYSTEM (100);
SELECT count(*) FROM many m TABLESAMPLE BERNOULLI (0) REPEATABLE (1);
SELECT count(*) BETWEEN 700 AND 1300 FROM many TABLESAMPLE BERNOULLI (25);
SELECT count(*) BETWEEN 700 AND 1300 FROM many a TABLESAMPLE BERNOULLI (25) REPEATABLE (7) JOIN many b TABLESAMPLE BERNOULLI (25) REPEATABLE (7) USING (n);
SELECT count(*) BETWEEN 100 AND 450 FROM many a TABLESAMPLE BERNOULLI (25) REPEATABLE (7) JOIN many b TABLESAMPLE BERNOULLI (25) REPEATABLE (8) USING (n);
SELECT count(*) FROM many TABLESAMPLE BERNOULLI (101);
SELECT count(*) FROM many TABLESAMPLE BERNOULLI (1) REPEATABLE (NULL);
SELECT count(*) FROM many TABLESAMPLE other (1);
-- All outer rows see one sample.
CREATE TABLE sampled (id int PRIMARY KEY, weight int);
INSERT INTO sampled SELECT n, n FROM generate_series(1, 1000) n;
CREATE VIEW half_sample AS SELECT * FROM sampled TABLESAMPLE BERNOULLI (50);
SELECT count(DISTINCT total) FROM generate_series(1, 20) n, LATERAL (SELECT sum(weight) AS total FROM sampled TABLESAMPLE BERNOULLI (50) WHERE weight > -n) s;
SELECT count(DISTINCT (SELECT sum(weight) FROM half_sample WHERE weight > -n)) FROM generate_series(1, 20) n;
SELECT count(*) FROM (SELECT 1 FROM (SELECT n / 5 AS k, (SELECT weight FROM sampled TABLESAMPLE BERNOULLI (50) WHERE id = n / 5) AS w FROM generate_series(5, 504) n) l GROUP BY k HAVING count(w) NOT IN (0, 5)) m;
SELECT count(*) FROM generate_series(0, 100, 100) n, LATERAL (SELECT * FROM sampled TABLESAMPLE BERNOULLI (n)) s;
SELECT count(*) IN (0, 1000) FROM sampled TABLESAMPLE BERNOULLI (100 * round(random()));
SELECT count(*) BETWEEN 350 AND 650 FROM sampled s TABLESAMPLE BERNOULLI (50) JOIN sampled t USING (id);
DELETE FROM sampled WHERE id IN (SELECT id FROM sampled TABLESAMPLE BERNOULLI (0));
DELETE FROM sampled t USING sampled s TABLESAMPLE BERNOULLI (100) WHERE s.id = t.id AND s.id < 5;
